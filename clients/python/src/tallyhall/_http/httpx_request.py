"""A batch as a request and its response in httpx."""

from typing import Any

import httpx

from tallyhall._batching.batch import Batch


def httpx_request(batch: Batch) -> dict[str, Any]:
    return {
        "method": batch.method,
        "url": batch.node + batch.path,
        "headers": batch.headers,
        "content": batch.content or None,
        "timeout": batch.timeout,
    }


def begin_response(batch: Batch, response: httpx.Response) -> None:
    header = response.headers.get
    batch.begin(response.status_code, header("content-type", ""), header("tallyhall-epoch", ""))
