"""A batch as a request in httpx."""

from typing import Any

from tallyhall._batching.batch import Batch


def httpx_request(batch: Batch) -> dict[str, Any]:
    return {
        "method": batch.method,
        "url": batch.node + batch.path,
        "headers": batch.headers,
        "content": batch.content or None,
        "timeout": batch.timeout,
    }
