"""Finds the text that a model reads or writes, in the shapes that SDKs give it."""

import json
import re
from collections.abc import Callable, Mapping
from typing import Any

_REPLY_FIELDS = re.compile("content|text|arguments|input|refusal|transcript|thinking|summary")
_NOT_REPLY = re.compile("logprobs|annotations|context|search_results")
_NOT_PROMPT = re.compile(
    "(.*_)?(id|url|data|signature)|.*Id|role|type|model|status|format|detail|encrypted_content"
    "|cache_control|annotations|logprobs|extra_content|provider(Options|Metadata)"
)
_MEDIA = re.compile("image|audio|video|media|screenshot|^(input_)?file(-|$)")
_SCHEMAS = ("parameters", "schema", "inputSchema", "input_schema")
_JSON_BY_TYPE = {"json": "value", "error-json": "value", "tool-call": "input", "tool_use": "input"}
# Some servers fill several of these alike.
_REASONING = ("reasoning", "reasoning_content", "reasoning_text", "reasoning_details")


def fields_of(value: object) -> Mapping[str, Any]:
    if isinstance(value, Mapping):
        return value
    # The `openai` package keeps the fields that it does not know apart.
    return {**getattr(value, "__dict__", {}), **(getattr(value, "model_extra", None) or {})}


def field(value: object, name: str) -> Any:
    return value.get(name) if isinstance(value, Mapping) else getattr(value, name, None)


def utf8_length(texts: list[str]) -> int:
    return sum(len(text.encode(errors="replace")) for text in texts)


def prompt_text(prompt: object) -> list[str]:
    """All but ids and media, since a caller can put text anywhere."""
    return _texts(prompt, lambda name: not _NOT_PROMPT.fullmatch(name), _NOT_PROMPT.fullmatch)


def reply_text(output: object) -> list[str]:
    """Only known fields, since servers add their own to every chunk."""
    # Beside a choice's delta, some servers repeat it or give all the text so far.
    parts = output if isinstance(output, list) else [output]
    parts = [it if isinstance(delta := field(it, "delta"), str | None) else delta for it in parts]
    return _texts(parts, _REPLY_FIELDS.fullmatch, _NOT_REPLY.fullmatch)


def _texts(
    root: object, is_text: Callable[[str], object], is_skipped: Callable[[str], object]
) -> list[str]:
    def within(value: object, counts: bool) -> list[str]:
        if isinstance(value, str):
            return [value] if counts and value else []
        if isinstance(value, list | tuple):
            return [text for each in value for text in within(each, counts)]
        if not (isinstance(value, Mapping) or hasattr(value, "model_fields_set")):
            return []
        fields, texts, mirrors = fields_of(value), [], []
        if _MEDIA.search(kind := str(fields.get("type"))):
            fields = {name: it for name, it in fields.items() if _REPLY_FIELDS.fullmatch(str(name))}
        for name, each in fields.items():
            if name in _REASONING:
                mirrors.append(within(each, True))
            elif isinstance(each, Mapping | list) and name in (*_SCHEMAS, _JSON_BY_TYPE.get(kind)):
                texts.append(json.dumps(each, separators=",:", ensure_ascii=False, default=str))  # type: ignore[arg-type]
            elif each and not is_skipped(str(name)):
                texts += within(each, bool(is_text(str(name))))
        return texts + max(mirrors, key=utf8_length, default=[])

    return within(root, True)
