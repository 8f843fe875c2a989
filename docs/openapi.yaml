openapi: 3.1.0
info:
  title: haul admin API
  version: "1"
  description: >-
    Every server of a cluster gives the same answers. Later releases may add fields to responses.
    A parameter that is unknown or repeated is refused. Query values are percent-encoded bytes.
    A certificate with the role viewer gets status 403 for every method but GET and HEAD; a dispatcher may also create and cancel requests,
    refresh a listing and add a hold. The header Haul-User names a person in the access log, beside the certificate.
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
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - {name: completed_since, in: query, schema: {type: string}, description: "A time, as for since."}
        - {name: label, in: query, schema: {type: array, items: {type: string}}, description: KEY=VALUE. All must match.}
        - name: changed_since
          in: query
          schema: {type: string}
          description: >-
            Lists only the records in the index that have changed since these positions, which are joined with commas
            and may be empty. Keep a first page's position if every page has one of that server, which its first number names.
        - name: after_root
          in: query
          schema: {type: integer}
          description: With truck, once its root number has risen. Skips the catalog's entries with a root_number up to this.
        - name: after_root_id
          in: query
          schema: {type: integer}
          description: With after_root, that root's id. Ask whenever a truck's id has changed, since a restored archive repeats numbers.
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
                  missing_servers:
                    type: array
                    items: {type: string}
                    description: Only with hidden, if these servers may hold further versions.
                  time: {type: string, format: date-time, description: "Only with hidden: the cluster's."}
                  positions: {type: array, items: {type: string}, description: Only with changed_since.}
                  root_numbers: {type: object, additionalProperties: {type: integer}, description: "Likewise, by truck."}
                  root_ids: {type: object, additionalProperties: {type: integer}, description: Likewise; 0 if unknown.}
                  root_replaced: {type: boolean, description: "Only if after_root_id does not match, so that after_root counts as 0."}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeBatch
      summary: As removeUploads, for up to 2,000 versions of one truck
      description: >-
        name, upload_id and any completion_sequence or max_attempt_sequence occur once for each
        version. The other parameters of removeUploads apply to all.
      responses:
        "200": {$ref: "#/components/responses/Batch"}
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
      description: >-
        Needs sha256 or upload_id. After status 503, repeat the request to finish it. A version
        with a locked object stays, with status 403.
        completion_sequence and append_time need min_age_ms, before or trust_dates.
      parameters:
        - {name: keep_exported, in: query, schema: {type: boolean, default: false}}
        - {name: hidden, in: query, schema: {type: boolean}, description: Also match removed versions.}
        - {name: completion_sequence, in: query, schema: {type: integer}, description: Only while it has this one.}
        - {name: append_time, in: query, schema: {type: string}, description: Only while its append_time is not later.}
        - {name: min_age_ms, in: query, schema: {type: integer}, description: "Only at this age; see versions.md."}
        - {name: before, in: query, schema: {type: string}, description: Raises min_age_ms to the time since then.}
        - {name: trust_dates, in: query, schema: {type: boolean}, description: An old date suffices.}
        - {name: dry_run, in: query, schema: {type: boolean}, description: Only returns max_attempt_sequence.}
        - {name: max_attempt_sequence, in: query, schema: {type: integer}, description: "From a dry run or a list; a later attempt gives 503. Without it, a request that you abandon can remove a later upload."}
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
                  max_attempt_sequence: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/upload/lock:
    get:
      operationId: checkLocks
      summary: Tell whether the archive would refuse to delete a version's objects
      description: Needs upload_id.
      parameters:
        - $ref: "#/components/parameters/truck"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/upload_id"
      responses:
        "200":
          description: "unsupported: the archive has no locks. unknown: the server may not read them."
          content:
            application/json:
              schema:
                type: object
                required: [status, locked_export_keys]
                properties:
                  status: {type: string, enum: [unsupported, unlocked, unknown, locked]}
                  locked_export_keys: {type: array, items: {type: string}}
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
            The client compares the whole version with its SHA-256. Otherwise the server verifies
            each range of an evicted file; see export.md.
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
  /v1/holds:
    get:
      operationId: listHolds
      summary: The holds, by truck and case
      parameters:
        - {name: case, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Holds"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addHold
      summary: Protect the matching versions of a truck, also later ones. Repeat it after a failure
      parameters:
        - {name: case, in: query, required: true, schema: {type: string, maxLength: 128}}
        - $ref: "#/components/parameters/truck"
        - {name: prefix, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/since"
        - {name: until, in: query, schema: {type: string}, description: "The latest start of a recording. A date includes that day."}
        - $ref: "#/components/parameters/reserve"
        - {name: if_tag, in: query, schema: {type: string}, description: "From the reservation. Without it, a request that you abandon can follow a later release."}
      responses:
        "200":
          description: What the hold matches now.
          content:
            application/json:
              schema:
                type: object
                required: [version_count, byte_count, earlier_removal_count, deleted_uploads]
                properties:
                  version_count: {type: integer}
                  byte_count: {type: integer}
                  earlier_removal_count: {type: integer}
                  deleted_uploads:
                    type: array
                    description: Their deletion was in progress, and was decided before the hold.
                    items:
                      type: object
                      properties:
                        truck: {type: string}
                        name: {type: string}
                        name_hex: {type: string}
                        upload_id: {type: string}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseHolds
      summary: End all holds of a case, and return them
      parameters:
        - {name: case, in: query, required: true, schema: {type: string}}
        - {name: if_tag, in: query, schema: {type: string}, description: "Required without reserve. The tag from the reservation, or from listHolds for this case. The first ends at most 512 holds, so repeat both requests after that many. If another change has begun since, the answer is 503."}
        - $ref: "#/components/parameters/reserve"
      responses:
        "200": {$ref: "#/components/responses/Holds"}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    get:
      operationId: getRetention
      summary: The retention rules
      responses:
        "200": {$ref: "#/components/responses/Retention"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setRetention
      summary: Replace the retention rules; an empty body ends them
      parameters:
        - {name: allow_short, in: query, schema: {type: boolean, default: false}, description: Accept a max_age under a day.}
        - {name: if_tag, in: query, schema: {type: string}, description: "Required without reserve. The tag from the reservation, or from getRetention. If another change has begun since, the answer is 503."}
        - $ref: "#/components/parameters/reserve"
      requestBody:
        content:
          application/toml:
            schema: {type: string, maxLength: 65536}
      responses:
        "200": {$ref: "#/components/responses/Retention"}
        default: {$ref: "#/components/responses/Error"}
  /v1/archive:
    get:
      operationId: getArchive
      summary: The progress or the result of the archive's latest verification
      responses:
        "200": {$ref: "#/components/responses/Archive"}
        default: {$ref: "#/components/responses/Error"}
  /v1/archive/move:
    post:
      operationId: moveArchive
      summary: Make the export target that all members have the cluster's archive
      responses:
        "200": {$ref: "#/components/responses/Archive"}
        default: {$ref: "#/components/responses/Error"}
  /v1/archive/objects:
    get:
      operationId: listArchiveObjects
      summary: List the keys of a truck's objects, including those that no record names
      parameters:
        - $ref: "#/components/parameters/truck"
        - {name: partial, in: query, schema: {type: boolean}, description: The exported prefixes instead of the complete objects.}
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page, which may be empty before the last.
          content:
            application/json:
              schema:
                type: object
                required: [keys, next_cursor]
                properties:
                  keys: {type: array, items: {type: string}}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/archive/verify:
    post:
      operationId: verifyArchive
      summary: Start a round of verification; getArchive shows its end
      parameters:
        - {name: accept_loss, in: query, schema: {type: boolean}, description: Record missing objects as lost.}
      responses:
        "200": {$ref: "#/components/responses/Archive"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trucks:
    get:
      operationId: listTrucks
      summary: List each truck's latest report at any server, by name
      parameters:
        - $ref: "#/components/parameters/cursor"
        - {name: truck, in: query, schema: {type: string}, description: Only this one.}
        - {name: end_cursor, in: query, schema: {type: string}, description: Ends the list where the page of this cursor begins.}
        - {name: name, in: query, schema: {type: array, maxItems: 2000, items: {type: string}}, description: Only these. Excludes truck and selector.}
        - $ref: "#/components/parameters/selector"
        - name: skip_server
          in: query
          schema: {type: array, items: {type: string}}
          description: Servers not to ask. An unreachable one delays each page by 2 s.
      responses:
        "200":
          description: One page, from the servers that answered.
          content:
            application/json:
              schema:
                type: object
                required: [trucks, next_cursor, unreachable_servers, complete]
                properties:
                  trucks: {type: array, items: {$ref: "#/components/schemas/Truck"}}
                  next_cursor: {type: [string, "null"]}
                  unreachable_servers: {type: array, items: {type: string}}
                  split_cursors: {type: array, items: {type: string}, description: "On the first page of a long list: later cursors, for reading the ranges between them in parallel."}
                  complete: {type: boolean, description: "False if two of some truck's three replicas are unreachable or skipped, so that trucks may be missing or outdated."}
        default: {$ref: "#/components/responses/Error"}
  /v1/spool:
    get:
      operationId: getSpool
      summary: List the files on a truck, as it last reported them
      parameters:
        - $ref: "#/components/parameters/truck"
        - {name: prefix, in: query, schema: {type: string}, description: Of the name.}
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
      responses:
        "200":
          description: The listing, by name. Status 404 if the truck has reported none.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Spool"}
        default: {$ref: "#/components/responses/Error"}
  /v1/spool/refresh:
    post:
      operationId: refreshSpool
      summary: Ask a truck for a new listing
      parameters:
        - $ref: "#/components/parameters/truck"
      responses:
        "200":
          description: The order is durable. A listing with this order_version or a higher one answers it.
          content:
            application/json:
              schema:
                type: object
                required: [order_version]
                properties:
                  order_version: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/requests:
    get:
      operationId: listRequests
      summary: List the requests of the last 37 days, by truck and id
      parameters:
        - {name: truck, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [requests, next_cursor]
                properties:
                  requests: {type: array, items: {$ref: "#/components/schemas/Request"}}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createRequest
      summary: Ask a truck to upload the matching files first, on any link that has quota left
      parameters:
        - $ref: "#/components/parameters/truck"
        - {name: pattern, in: query, required: true, schema: {type: string, maxLength: 1024}}
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - name: modified_before
          in: query
          schema: {type: string}
          description: Excludes files that were written at or after this time. Agents before 0.3.1 ignore it.
      responses:
        "200":
          description: The request is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Request"}
        default: {$ref: "#/components/responses/Error"}
  /v1/requests/batch:
    post:
      operationId: createRequests
      summary: As createRequest, with the parameter truck up to 2,000 times
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}
  /v1/request:
    parameters:
      - $ref: "#/components/parameters/truck"
      - {name: id, in: query, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    get:
      operationId: getRequest
      summary: Describe one request
      responses:
        "200":
          description: The request.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Request"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelRequest
      summary: Cancel a request, unless it has ended
      responses:
        "200":
          description: The request, whose state is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Request"}
        default: {$ref: "#/components/responses/Error"}
  /v1/configuration:
    parameters:
      - {name: truck, in: query, schema: {type: string}, description: "Without it, the fleet's."}
    get:
      operationId: getConfiguration
      summary: Return the configuration of the fleet or of one truck
      responses:
        "200":
          description: The configuration; version 0 if none was set.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Configuration"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setConfiguration
      summary: Validate and replace that configuration
      requestBody:
        description: Keys of the agent's file, at most 32 KiB. An empty body overrides nothing.
        content:
          application/toml: {}
      responses:
        "200":
          description: The configuration is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Configuration"}
        default: {$ref: "#/components/responses/Error"}
  /v1/labels:
    get:
      operationId: listLabels
      summary: List the trucks that have labels, also those that have never reported
      parameters:
        - $ref: "#/components/parameters/selector"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200": {$ref: "#/components/responses/Labels"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: changeLabels
      summary: Set labels of trucks, up to 3,000 pairs of both
      parameters:
        - {name: truck, in: query, required: true, schema: {type: array, items: {type: string}}}
        - {name: label, in: query, required: true, schema: {type: array, items: {type: string}}, description: "KEY=VALUE, or KEY= to delete it."}
      responses:
        "200": {$ref: "#/components/responses/Labels"}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups:
    get:
      operationId: listGroups
      summary: List the configurations of groups and rollouts
      responses:
        "200": {$ref: "#/components/responses/Groups"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setGroup
      summary: Replace the configuration of a group, which ends its rollout, or with percent that rollout
      parameters:
        - $ref: "#/components/parameters/selector"
        - {name: percent, in: query, schema: {type: integer, minimum: 0, maximum: 100}}
      requestBody:
        description: As for /v1/configuration.
        content:
          application/toml: {}
      responses:
        "200": {$ref: "#/components/responses/Groups"}
        default: {$ref: "#/components/responses/Error"}
  /v1/certificates:
    post:
      operationId: deliverCertificates
      summary: Deliver renewed certificates to the trucks that they name
      requestBody:
        description: Truck certificates from a trusted authority, at most 64 KiB in all.
        content:
          application/x-pem-file: {}
      responses:
        "200":
          description: The certificates are durable.
          content:
            application/json:
              schema:
                type: object
                required: [certificate_count]
                properties:
                  certificate_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    operatorCertificate: {type: mutualTLS, description: A certificate with the role operator.}
  parameters:
    selector: {name: selector, in: query, schema: {type: string}, description: "KEY=VALUE[,...]: the trucks with all of these labels."}
    truck: {name: truck, in: query, required: true, schema: {type: string}}
    name: {name: name, in: query, required: true, schema: {type: string}}
    sha256: {name: sha256, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
    upload_id: {name: upload_id, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{32}$"}}
    partial:
      name: partial
      in: query
      schema: {type: boolean, default: false}
      description: Select the newest version, even an incomplete one, and return its committed prefix.
    since:
      name: since
      in: query
      schema: {type: string}
      description: >-
        Selects the recordings that end at or after this time: RFC 3339, a UTC date or seconds since 1970.
        The end is modification_time or, without one, the time of the last saved byte.
    until: {name: until, in: query, schema: {type: string}, description: Selects the files with an earlier recording_start_time.}
    reserve:
      name: reserve
      in: query
      schema: {type: boolean, default: false}
      description: >-
        Changes nothing, and returns only `tag`. Repeat the request within 5 s with that if_tag
        instead. If you abandon it, it cannot take effect after a later read has succeeded.
    cursor: {name: cursor, in: query, schema: {type: string}, description: The last next_cursor.}
  responses:
    Holds:
      description: Holds. `haul hold list --json` prints one per line.
      content:
        application/json:
          schema:
            type: object
            required: [holds, tag]
            properties:
              tag: {type: string, description: Changes with each addition or release of one of these holds.}
              holds:
                type: array
                items:
                  type: object
                  required: [case, truck, prefix, since, until, operator, creation_time]
                  properties:
                    case: {type: string}
                    truck: {type: string}
                    prefix: {type: string}
                    prefix_hex: {type: string, description: Only if the prefix is not UTF-8.}
                    since: {type: [string, "null"], format: date-time}
                    until: {type: [string, "null"], format: date-time}
                    operator: {type: string}
                    creation_time: {type: [string, "null"], format: date-time}
    Retention:
      description: The retention rules, in their order.
      content:
        application/json:
          schema:
            type: object
            required: [revision, tag, operator, change_time, rules]
            properties:
              tag: {type: string, description: For if_tag in setRetention.}
              revision: {type: integer, description: Rises with each change.}
              operator: {type: [string, "null"]}
              change_time: {type: [string, "null"], format: date-time}
              rules:
                type: array
                items:
                  type: object
                  required: [pattern, max_age, max_age_ms]
                  properties:
                    pattern: {type: string}
                    max_age: {type: string}
                    max_age_ms: {type: integer}
    Labels:
      description: One page, by name.
      content:
        application/json:
          schema:
            type: object
            required: [trucks, next_cursor]
            properties:
              trucks:
                type: array
                items:
                  type: object
                  properties:
                    name: {type: string}
                    labels: {type: object, additionalProperties: {type: string}}
              next_cursor: {type: [string, "null"]}
    Groups:
      description: All layers, in rising precedence.
      content:
        application/json:
          schema:
            type: object
            required: [groups]
            properties:
              groups:
                type: array
                items:
                  type: object
                  properties:
                    selector: {type: string, description: Empty for the whole fleet.}
                    percent: {type: [integer, "null"], description: Of a rollout.}
                    stop_cause: {type: [string, "null"], description: Set once the rollout has stopped.}
                    text: {type: string}
    Archive:
      description: The archive's location and its latest round of verification.
      content:
        application/json:
          schema:
            type: object
            required: [generation, confirmed, round, state, members, defects]
            properties:
              generation: {type: integer, description: Rises with each move.}
              confirmed: {type: boolean, description: A missing object counts as lost.}
              round: {type: integer, description: 0 until the first verifyArchive in this generation.}
              state: {enum: [running, passed, failed]}
              members:
                type: array
                items:
                  type: object
                  required: [name, location, failure, exported_upload_count, checked_upload_count, defect_count, finished]
                  properties:
                    name: {type: string}
                    location: {type: [string, "null"], description: Its configured target.}
                    failure: {type: [string, "null"], description: Why it cannot use its target or continue.}
                    exported_upload_count: {type: integer}
                    checked_upload_count: {type: integer}
                    defect_count: {type: integer}
                    finished: {type: boolean}
              defects:
                type: array
                description: The first 1000 of each member.
                items:
                  type: object
                  required: [key, cause]
                  properties:
                    key: {type: [string, "null"], description: Null for a manifest or a removal.}
                    cause: {type: string}
    Content:
      description: The committed bytes, or the requested range of them.
      headers:
        ETag: {schema: {type: string}}
        Content-Range: {schema: {type: string}}
        Haul-Upload-Id: {schema: {type: string}}
        Haul-Sha256: {schema: {type: string}, description: Of the whole version if it is complete.}
      content:
        application/octet-stream: {}
    Batch:
      description: For each element in order, its own response or its error, which has a cause.
      content:
        application/json:
          schema:
            type: object
            required: [results]
            properties:
              results: {type: array, items: {type: object}}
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
        size: {type: [integer, "null"], description: Only an estimate while sha256 is null.}
        sha256: {type: [string, "null"], description: Null until the truck has hashed the file.}
        committed_offset: {type: [integer, "null"]}
        complete: {type: [boolean, "null"]}
        removed: {const: true, description: Only in a list with hidden.}
        removing: {const: true, description: "A removal is deleting its objects, unless they are locked."}
        generation: {type: integer}
        completion_sequence: {type: [integer, "null"], description: Orders one name's versions; 0 if partial.}
        sequence: {type: integer, description: "As completion_sequence, but also for a partial version."}
        attempt_sequence: {type: integer, description: Of the latest attempt. Only if it exceeds sequence.}
        export_key: {type: [string, "null"]}
        labels: {type: object, additionalProperties: {type: string}}
        replicated: {type: boolean, description: "False in a list if one disk has bytes that may be committed, and no other can take them now. Then committed_offset, complete, completion_sequence, completion_time and an estimated size are null."}
        recording_start_time: {type: [string, "null"], format: date-time, description: "If unknown, 15 minutes before the end."}
        recording_start_known: {type: boolean, description: Only if true.}
        modification_time: {type: [string, "null"], format: date-time, description: "On the truck; for a file that has grown since its upload opened, at least append_time."}
        highest_modification_time: {type: string, format: date-time, description: "Only if another attempt had a later time, which holds then match. In 2262 if that time is unknown."}
        completion_time: {type: [string, "null"], format: date-time}
        append_time: {type: string, format: date-time, description: When a server stored the last byte of an incomplete version.}
        root_number: {type: integer, description: "With changed_since or after_root: the first catalog root that has its completion."}
        proven_age_ms: {type: integer, description: "Only in a list with hidden, and unless it is 0."}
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
        unsigned_revocations: {type: array, items: {type: string}, description: Revoked serial numbers that no signed list covers.}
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
                 fallbacks, agent_version, oldest_file, last_error, certificate, revoked, documents]
      properties:
        name: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        blocked_by: {type: [string, "null"], description: "Why it uploads nothing; fleet.md has the causes."}
        last_contact: {type: string, format: date-time}
        connection_count: {type: integer}
        backlog_file_count: {type: integer}
        backlog_bytes: {type: integer}
        spool_used_bytes: {type: integer}
        spool_capacity_bytes: {type: integer}
        dropped_file_count: {type: integer, description: Unsaved files deleted for free space.}
        dropped_bytes: {type: integer}
        gap_count: {type: integer, description: Saved gap records of followed logs.}
        last_drop_time: {type: [string, "null"], format: date-time}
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
              month_bytes: {type: integer, description: Billed in the current billing month.}
              previous_month_bytes: {type: [integer, "null"], description: Null from an agent of 0.2.}
              monthly_quota_bytes: {type: [integer, "null"]}
              quota_state: {type: string, description: "unmetered, available, reserve, exhausted, or empty."}
        fallbacks: {type: object, additionalProperties: {type: integer}, description: By cause.}
        ordered: {type: boolean, description: "False if the sender had no session number, so that a delayed report may hide a later one."}
        agent_version: {type: [string, "null"], description: Null if no agent has reported.}
        oldest_file:
          type: [object, "null"]
          description: Of the backlog.
          required: [name, modification_time]
          properties:
            name: {type: string}
            modification_time: {type: [string, "null"], format: date-time}
        last_error:
          type: [object, "null"]
          required: [message, time]
          properties:
            message: {type: string}
            time: {type: [string, "null"], format: date-time}
        certificate:
          type: [object, "null"]
          description: Of the truck's last handshake.
          required: [serial, expiry_time]
          properties:
            serial: {type: string}
            key_hash: {type: string, description: "Revoking it covers every certificate of the key. Absent if an earlier release recorded the handshake."}
            expiry_time: {type: string, format: date-time}
        revoked: {type: boolean, description: "That certificate is revoked, or the truck suspended."}
        documents:
          type: object
          description: By kind (fleet_configuration, group_configuration, truck_configuration, certificate), those that exist.
          additionalProperties:
            type: object
            required: [version, state, applied_version, error]
            properties:
              version: {type: integer, description: "The latest one, or 0 if only the truck has a configuration."}
              state: {type: string, description: "Of that version: pending, trial, applied, rejected or rolled_back."}
              applied_version: {type: integer, description: "The one in effect, or 0."}
              error: {type: [string, "null"]}
    Spool:
      type: object
      required: [truck, report_time, order_version, omitted_file_count, files]
      properties:
        truck: {type: string}
        report_time: {type: string, format: date-time}
        ordered: {type: boolean, description: "As for a truck's report."}
        order_version: {type: integer}
        omitted_file_count: {type: integer, description: Files beyond the size limit of a listing.}
        files:
          type: array
          items:
            type: object
            required: [truck, name, size, modification_time, state]
            properties:
              truck: {type: string}
              name: {type: string}
              name_hex: {type: string}
              size: {type: integer}
              recording_start_time: {type: [string, "null"], format: date-time}
              modification_time: {type: [string, "null"], format: date-time}
              state: {type: string, description: "queued, uploading, on_request, open or failed."}
    Request:
      type: object
      required: [id, truck, pattern, since, until, operator, creation_time, expiry_time, state,
                 matched_file_count, matched_bytes, saved_file_count]
      properties:
        id: {type: string}
        truck: {type: string}
        pattern: {type: string}
        pattern_hex: {type: string, description: The bytes of a pattern that is not UTF-8.}
        since: {type: [string, "null"], format: date-time}
        until: {type: [string, "null"], format: date-time}
        operator: {type: string}
        creation_time: {type: string, format: date-time}
        expiry_time: {type: string, format: date-time}
        state:
          enum: [pending, uploading, done, cancelled, expired]
          description: "uploading means that matching files are waiting. The truck's blocked_by, unless it is no_unmetered_link, says why none is sent."
        matched_file_count: {type: integer}
        matched_bytes: {type: integer}
        saved_file_count: {type: integer}
    Configuration:
      type: object
      required: [truck, version, text]
      properties:
        truck: {type: [string, "null"]}
        version: {type: integer}
        text: {type: string}
