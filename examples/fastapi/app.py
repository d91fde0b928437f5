"""A FastAPI service that meters a plain call and a streamed one. See README.md."""

import asyncio
import logging
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated

from fastapi import Depends, FastAPI, Header, Query, Request
from fastapi.responses import JSONResponse, StreamingResponse
from tallyhall import AsyncClient, AsyncReservation, Refused

# Short, so that a worker that dies frees its holds soon. The client keeps extending them.
HOLD_SECONDS = 3
CODES = {"denied": 429, "invalid": 400, "no_limit": 404}
# Not `voided`: an outage closed that key before anything was done, so it is a 503.
KEY_IS_USED = {"allowed", "conflict", "mismatch"}

tallyhall = AsyncClient(
    os.environ.get("TALLYHALL_URL", "http://127.0.0.1:7400").split(","),
    token=os.environ.get("TALLYHALL_TOKEN"),
    ca=os.environ.get("TALLYHALL_CA"),
)


@asynccontextmanager
async def lifespan(_: FastAPI) -> AsyncIterator[None]:
    """Closing the client settles the holds that are still open."""
    async with tallyhall:
        yield


app = FastAPI(lifespan=lifespan)


@app.exception_handler(Refused)
async def refuse(request: Request, refusal: Refused) -> JSONResponse:
    status = refusal.answer.status
    if refusal.answer.hold == "expired":
        # An outage can expire a first request's hold too. Then nothing was billed.
        found = await tallyhall.lookup(request.query_params["workspace"], str(refusal.answer.key))
        status = "conflict" if any(found.billed.values()) else "expired"
    is_repeat = status in KEY_IS_USED and "idempotency-key" in request.headers
    response = JSONResponse({"status": status}, 409 if is_repeat else CODES.get(status, 503))
    if status == "denied" and refusal.answer.retry_after_ms:
        response.headers["Retry-After"] = str(refusal.answer.retry_after_ms // 1000)
    return response


async def charge_one_request(workspace: str, prompt: str) -> None:
    """A real service would take the workspace from the caller's credentials.

    It takes the endpoint's parameters too, or it would run, and charge, when they are invalid.
    """
    answer = await tallyhall.charge(workspace, {"requests": 1})
    if not answer.allowed:
        raise Refused("nothing was done", answer)


@app.get("/count", dependencies=[Depends(charge_one_request)])
async def count(prompt: str) -> dict[str, int]:
    return {"words": len(prompt.split())}


async def hold_tokens(
    workspace: str,
    max_tokens: Annotated[int, Query(ge=1)] = 100,
    idempotency_key: Annotated[str | None, Header()] = None,
) -> AsyncIterator[AsyncReservation]:
    """A dependency starts before the response does, so a refusal can still be a 429.

    It ends after the response, also if the caller hangs up. The stream's generator is then only
    dropped, so a scope inside it would stay open.
    """
    # The prefix keeps a caller from taking a key that a bill will need.
    key = idempotency_key and f"chat:{idempotency_key}"
    hold = None
    try:
        async with tallyhall.stream_reservation(
            workspace, {"tokens": max_tokens}, ttl=HOLD_SECONDS, key=key
        ) as hold:
            yield hold
    except Refused as refusal:
        if hold is None:
            raise
        # The response has been sent. The client goes on resending the bill, or has logged it.
        logging.getLogger(__name__).warning("%s", refusal)


@app.get("/chat")
async def chat(
    hold: Annotated[AsyncReservation, Depends(hold_tokens, scope="request")],
    prompt: str,
    max_tokens: int = 100,
) -> StreamingResponse:
    async def deliver() -> AsyncIterator[str]:
        async for token in mock_model(prompt, max_tokens):
            hold.use("tokens", 1)
            yield f"{token} "

    return StreamingResponse(deliver(), media_type="text/plain")


async def mock_model(prompt: str, max_tokens: int) -> AsyncIterator[str]:
    for word in prompt.split()[:max_tokens]:
        await asyncio.sleep(0.05)
        yield word
