"""Writes the table of calls in docs/api.md from docs/openapi.yaml."""

import re
from pathlib import Path
from typing import Any

import yaml

DOCS = Path(__file__).resolve().parents[2] / "docs"
PAGE = DOCS / "api.md"
SPEC = yaml.safe_load((DOCS / "openapi.yaml").read_text())
FOR_OPERATORS = {"admin", "backup", "health"}


def resolved(node: Any) -> Any:
    if "$ref" not in node:
        return node
    _, components, kind, name = node["$ref"].split("/")
    return resolved(SPEC[components][kind][name])


def body_fields(schema: Any) -> dict[str, bool]:
    """Each field, and whether it is required."""
    schema = resolved(schema)
    fields = dict.fromkeys(schema.get("properties", []), False)
    for part in reversed(schema.get("allOf", [])):
        inherited = body_fields(part)
        fields = inherited | {name: inherited.get(name) or fields[name] for name in fields}
    return fields | dict.fromkeys(schema.get("required", []), True)


def listed(fields: dict[str, bool]) -> str:
    return ", ".join(f"**{name}**" if required else name for name, required in fields.items())


def row(method: str, path: str, call: Any) -> str:
    body = call.get("requestBody")
    fields = listed(body_fields(body["content"]["application/json"]["schema"])) if body else ""
    parameters = map(resolved, call.get("parameters", []))
    if query := {p["name"]: p.get("required", False) for p in parameters if p["in"] == "query"}:
        fields = f"{fields} ? {listed(query)}".strip()
    path = path.replace("/v1/workspaces/{workspace}", "…")
    return f"| `{method.upper()} {path}` | {call['summary']} | {fields} |\n"


def current_page() -> str:
    rows = [
        row(method, path, call)
        for path, calls in SPEC["paths"].items()
        for method, call in calls.items()
        if method != "parameters" and FOR_OPERATORS.isdisjoint(call["tags"])
    ]
    table = f"\n| Call | Purpose | Fields |\n|---|---|---|\n{''.join(rows)}\n"
    return re.sub(r"(?<=\.py -->\n).*(?=<!-- End)", lambda _: table, PAGE.read_text(), flags=re.S)


if __name__ == "__main__":
    PAGE.write_text(current_page())
