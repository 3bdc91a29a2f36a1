"""The OpenAPI 3.1 document, generated from the routes and their types."""

from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from tenbridge.web.problems import PROBLEM_MEDIA_TYPE, Problem
from tenbridge.web.route import PATH_PARAMETER, Route


def create_openapi_document(routes: Sequence[Route], title: str) -> dict[str, Any]:
    body_types = [Problem]
    body_types += [each for route in routes for each in (route.request_type, route.response_type) if each]
    schemas, components = msgspec.json.schema_components(
        body_types, ref_template="#/components/schemas/{name}"
    )
    schemas_by_type = dict(zip(body_types, schemas, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        operations = paths.setdefault(route.template, {})
        operations[route.method.lower()] = _describe_operation(route, schemas_by_type)
    return {
        "openapi": "3.1.0",
        "info": {"title": title, "version": version("tenbridge")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(route: Route, schemas_by_type: dict[Any, dict[str, Any]]) -> dict[str, Any]:
    def describe_content(media_type: str, body_type: Any) -> dict[str, Any]:
        return {media_type: {"schema": schemas_by_type.get(body_type, {})}}

    parameters: list[dict[str, Any]] = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in PATH_PARAMETER.findall(route.path)
    ]
    if route.query_type:
        query_schema = msgspec.json.schema(route.query_type)["$defs"][route.query_type.__name__]
        parameters += [
            {"name": name, "in": "query", "schema": schema}
            for name, schema in query_schema["properties"].items()
        ]
    if route.accepts_idempotency_key:
        parameters.append({"name": "Idempotency-Key", "in": "header", "schema": {"type": "string"}})
    operation: dict[str, Any] = {
        "summary": route.summary,
        "parameters": parameters,
        "responses": {
            str(route.status): {
                "description": "Success",
                "content": describe_content(route.response_media_type, route.response_type),
            },
            "default": {"description": "Error", "content": describe_content(PROBLEM_MEDIA_TYPE, Problem)},
        },
    }
    if route.roles:
        operation["security"] = [{"bearer": []}]
        operation["description"] = f"Roles: {', '.join(sorted(route.roles))}."
    if route.request_type:
        content = describe_content(route.request_media_type, route.request_type)
        operation["requestBody"] = {"required": True, "content": content}
    return operation
