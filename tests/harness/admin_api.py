"""A client of the admin API that checks responses against docs/openapi.yaml."""

import http.client
import json
import ssl
from typing import Any
from urllib.parse import urlencode

import jsonschema
import yaml  # type: ignore[import]

from harness import REPOSITORY_ROOT
from harness.testbed import Server

Parameters = dict[str, Any] | list[tuple[str, Any]] | None


def forbid_undocumented_fields(node: Any) -> Any:
    if isinstance(node, dict):
        for child in node.values():
            forbid_undocumented_fields(child)
        if "properties" in node:
            node["additionalProperties"] = False
    return node


SPECIFICATION = forbid_undocumented_fields(
    yaml.safe_load((REPOSITORY_ROOT / "docs/openapi.yaml").read_text()))


def send_request(server: Server, path: str, parameters: Parameters = None, method: str = "GET",
                 headers: dict[str, str] | None = None, role: str | None = "operator",
                 body: bytes | None = None) -> tuple[http.client.HTTPResponse, bytes]:
    """Returns the response and its body."""
    context = ssl.create_default_context(cafile=server.testbed.authority_directory / "ca.pem")
    if role:
        credentials = server.testbed.get_credentials(role)
        context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    context.check_hostname = False
    connection = http.client.HTTPSConnection(server.admin_address, context=context, timeout=60)
    try:
        connection.request(method, f"{path}?{urlencode(parameters or {})}", body, headers or {})
        response = connection.getresponse()
        return response, response.read()
    finally:
        connection.close()


def call_api(server: Server, path: str, parameters: Parameters = None, method: str = "GET",
             expected_status: int = 200, request_body: bytes | None = None) -> Any:
    """Returns the JSON response, after validating it against the specification."""
    response, body = send_request(server, path, parameters, method, body=request_body)
    assert response.status == expected_status, body
    responses = SPECIFICATION["paths"][path][method.lower()]["responses"]
    description = responses.get(str(response.status),
                                SPECIFICATION["components"]["responses"]["Error"])
    if "$ref" in description:
        description = SPECIFICATION["components"]["responses"][description["$ref"].split("/")[-1]]
    schema = description["content"][response.headers["Content-Type"]]["schema"]
    jsonschema.validate(json.loads(body), schema | {"components": SPECIFICATION["components"]})
    return json.loads(body)
