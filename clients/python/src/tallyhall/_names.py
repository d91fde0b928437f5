"""A node's rules for the names in a bill, for work that starts before a node has seen them."""

import re
from collections.abc import Mapping
from typing import Any

_NAME = re.compile("[a-z0-9][a-z0-9_.-]{0,63}")
_NOT_TEXT = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff]")
_MAX_METERS, _MAX_LABELS, _MAX_TEXT_BYTES, _MAX_LABEL_BYTES = 64, 4, 255, 64


def problem_with(reserve: Mapping[str, Any]) -> str | None:
    for field in ("workspace", *({"subject", "member"} & reserve.keys())):
        if not _is_text(reserve[field], _MAX_TEXT_BYTES) or reserve[field] in ("", ".", ".."):
            return f"{field} must be 1 to {_MAX_TEXT_BYTES} bytes of text, and not . or .."
    if "member" in reserve and "subject" not in reserve:
        return "member needs a subject"
    labels = reserve.get("labels", {})
    for field, names, most in (
        ("amounts", reserve["amounts"], _MAX_METERS),
        ("labels", labels, _MAX_LABELS),
    ):
        if len(names) > most or not all(
            isinstance(it, str) and _NAME.fullmatch(it) for it in names
        ):
            return f"{field} can have {most} names, which must match {_NAME.pattern}"
    if not all(_is_text(value, _MAX_LABEL_BYTES) for value in labels.values()):
        return f"a label must be at most {_MAX_LABEL_BYTES} bytes of text"
    return None


def _is_text(value: object, most: int) -> bool:
    return isinstance(value, str) and not _NOT_TEXT.search(value) and len(value.encode()) <= most
