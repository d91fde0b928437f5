"""A WSGI program that makes its client as it is imported. The path names a workspace and a job."""

import os
from collections.abc import Callable
from typing import Any

from tallyhall import Client

tallyhall = Client(os.environ["NODES"], token=os.environ["TOKEN"], ca=os.environ["CA"])
if os.environ["USED_AT_IMPORT"]:
    with tallyhall.stream_reservation(os.environ["USED_AT_IMPORT"], {"tokens": 1}):
        pass


def application(request: dict[str, Any], begin: Callable[..., object]) -> list[bytes]:
    _, workspace, job = request["PATH_INFO"].split("/")
    with tallyhall.stream_reservation(workspace, {"tokens": 10}, key=job, ttl=600) as hold:
        hold.use("tokens", 1)
        expiry = hold.expires_at
        # It computes, and never waits, until a report has extended its hold.
        while job == "busy" and hold.expires_at == expiry:
            hold.use("tokens", 0)
    begin("200 OK", [])
    return [str(tallyhall.charge(workspace, {"tokens": 1}).status).encode()]
