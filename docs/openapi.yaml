openapi: 3.1.0
info:
  title: haul admin API
  version: "1"
  description: >-
    Every server of a cluster gives the same answers. Later releases may add fields to responses.
    A parameter that is unknown or repeated is refused. Query values are percent-encoded bytes.
    A certificate with the role viewer gets status 403 for every method but GET and HEAD.
servers:
  - url: https://haul-server:7401
    description: The name in every server certificate. Connect it to a server's admin_listen address.
security:
  - operatorCertificate: []
paths:
  /v1/uploads:
    get:
      operationId: listUploads
      summary: List complete and partial versions, by truck, name and upload id
      parameters:
        - {name: truck, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}, description: Of the name.}
        - name: since
          in: query
          schema: {type: string}
          description: >-
            The lowest modification_time, or completion_time of a version without one: RFC 3339, a
            UTC date or seconds since 1970.
        - {name: until, in: query, schema: {type: string}, description: The exclusive upper bound.}
        - name: hidden
          in: query
          schema: {type: boolean, default: false}
          description: >-
            For erasure. Adds versions without a commit, and removed ones whose objects may remain.
            An offset may then never have been committed.
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page, which may be short or empty although more follow.
          content:
            application/json:
              schema:
                type: object
                required: [uploads, next_cursor]
                properties:
                  uploads: {type: array, items: {$ref: "#/components/schemas/Upload"}}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/upload:
    parameters:
      - $ref: "#/components/parameters/truck"
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/sha256"
      - $ref: "#/components/parameters/upload_id"
    get:
      operationId: findUpload
      summary: Describe the latest complete version that matches
      parameters:
        - $ref: "#/components/parameters/partial"
      responses:
        "200":
          description: The version.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upload"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeUploads
      summary: Remove every matching version and its exported objects
      description: Needs sha256 or upload_id. After status 503, repeat the request to finish it.
      parameters:
        - {name: keep_exported, in: query, schema: {type: boolean, default: false}}
        - {name: hidden, in: query, schema: {type: boolean}, description: Also match removed versions.}
        - {name: completion_sequence, in: query, schema: {type: integer}, description: Only while it has this one.}
      responses:
        "200":
          description: The removal is durable.
          content:
            application/json:
              schema:
                type: object
                required: [kept_export_keys]
                properties:
                  kept_export_keys: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/upload/content:
    get:
      operationId: getContent
      summary: Download the version that findUpload selects
      description: >-
        After a failure in mid-response, including a wrong SHA-256 of the whole version, the body is
        shorter than its Content-Length. To join several ranges, name the upload_id in each request.
        HEAD works too.
      parameters:
        - $ref: "#/components/parameters/truck"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/sha256"
        - $ref: "#/components/parameters/upload_id"
        - $ref: "#/components/parameters/partial"
        - name: compares_sha256
          in: query
          schema: {type: boolean, default: false}
          description: >-
            The client compares the whole version with its SHA-256. Otherwise the first range of a
            file in a directory archive waits until the server has hashed all of it.
        - {name: Range, in: header, schema: {type: string}, description: One byte range.}
        - {name: If-Range, in: header, schema: {type: string}, description: An earlier ETag.}
      responses:
        "200": {$ref: "#/components/responses/Content"}
        "206": {$ref: "#/components/responses/Content"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe this server and the members of its cluster
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trucks:
    get:
      operationId: listTrucks
      summary: List each truck's latest report at any server, by name
      parameters:
        - $ref: "#/components/parameters/cursor"
        - name: skip_server
          in: query
          schema: {type: array, items: {type: string}}
          description: Servers not to ask. An unreachable one delays each page by 2 s.
      responses:
        "200":
          description: One page, without the trucks that only unreachable or skipped servers know.
          content:
            application/json:
              schema:
                type: object
                required: [trucks, next_cursor, unreachable_servers]
                properties:
                  trucks: {type: array, items: {$ref: "#/components/schemas/Truck"}}
                  next_cursor: {type: [string, "null"]}
                  unreachable_servers: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    operatorCertificate: {type: mutualTLS, description: A certificate with the role operator.}
  parameters:
    truck: {name: truck, in: query, required: true, schema: {type: string}}
    name: {name: name, in: query, required: true, schema: {type: string}}
    sha256: {name: sha256, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
    upload_id: {name: upload_id, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{32}$"}}
    partial:
      name: partial
      in: query
      schema: {type: boolean, default: false}
      description: Also accept the committed prefix of an incomplete version.
    cursor: {name: cursor, in: query, schema: {type: string}, description: The last next_cursor.}
  responses:
    Content:
      description: The committed bytes, or the requested range of them.
      headers:
        ETag: {schema: {type: string}}
        Content-Range: {schema: {type: string}}
        Haul-Upload-Id: {schema: {type: string}}
        Haul-Sha256: {schema: {type: string}, description: Of the whole version if it is complete.}
      content:
        application/octet-stream: {}
    Error:
      description: >-
        400 or 416 invalid_argument, 403 permission_denied, 404 not_found, 422 limit_exceeded,
        500 damaged or failed, 503 unavailable. Only the cause not_found proves that a version does
        not exist. After 503, retry or ask another server.
      content:
        application/json:
          schema:
            type: object
            required: [cause, message]
            properties:
              cause: {type: string}
              message: {type: string}
  schemas:
    Upload:
      type: object
      required: [truck, name, upload_id, size, sha256, committed_offset, complete, generation,
                 completion_sequence, export_key, modification_time, completion_time]
      properties:
        truck: {type: string}
        name: {type: string}
        name_hex: {type: string, description: The bytes of a name that is not UTF-8.}
        upload_id: {type: string}
        size: {type: integer, description: Only an estimate while sha256 is null.}
        sha256: {type: [string, "null"], description: Null until the truck has hashed the file.}
        committed_offset: {type: integer}
        complete: {type: boolean}
        removed: {const: true, description: Only in a list with hidden.}
        generation: {type: integer}
        completion_sequence: {type: integer, description: Orders one name's versions; 0 if partial.}
        export_key: {type: [string, "null"]}
        replicated: {type: boolean, description: "False if only one disk has the listed size, which may then never have been committed."}
        modification_time: {type: [string, "null"], format: date-time, description: On the truck.}
        completion_time: {type: [string, "null"], format: date-time}
    Status:
      type: object
      required: [name, version, listen, time, ready, unready_cause, warnings, servers, metrics]
      properties:
        name: {type: string}
        version: {type: string}
        listen: {type: string}
        time: {type: string, format: date-time}
        ready: {type: boolean}
        unready_cause: {type: [string, "null"]}
        warnings: {type: array, items: {type: string}}
        servers: {type: array, items: {$ref: "#/components/schemas/Server"}}
        metrics:
          type: object
          description: Each metric's value, or its values by label.
          additionalProperties: {type: [integer, object], additionalProperties: {type: integer}}
    Server:
      type: object
      description: The optional fields are present if the server is reachable.
      required: [name, zone, listen, state, reachable, ready]
      properties:
        name: {type: string}
        zone: {type: string}
        listen: {type: string}
        state: {type: string}
        reachable: {type: boolean}
        ready: {type: boolean}
        unready_cause: {type: [string, "null"]}
        version: {type: string}
        connection_count: {type: integer}
        stored_bytes: {type: integer}
        free_bytes: {type: integer}
    Truck:
      type: object
      required: [name, last_contact, connection_count, backlog_file_count, backlog_bytes,
                 spool_used_bytes, spool_capacity_bytes, dropped_file_count, dropped_bytes, links,
                 fallbacks]
      properties:
        name: {type: string}
        last_contact: {type: string, format: date-time}
        connection_count: {type: integer}
        backlog_file_count: {type: integer}
        backlog_bytes: {type: integer}
        spool_used_bytes: {type: integer}
        spool_capacity_bytes: {type: integer}
        dropped_file_count: {type: integer, description: Unsaved files deleted for free space.}
        dropped_bytes: {type: integer}
        links:
          type: array
          items:
            type: object
            required: [name, state, sent_bytes]
            properties:
              name: {type: string}
              state: {type: string}
              sent_bytes: {type: integer}
              kind: {type: string, description: "subflow, plain, unusable, or empty if unknown."}
              bytes_per_second: {type: integer}
        fallbacks: {type: object, additionalProperties: {type: integer}, description: By cause.}
