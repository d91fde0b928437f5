"""What the cases about records and placement share."""

import contextlib
import http.client
import time

from harness import PORT, at_once, batch, call, require


def index_mb(node):
    link = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=15)
    link.request("GET", "/metrics")
    lines = link.getresponse().read().decode().splitlines()
    name = "tallyhall_index_memory_bytes"
    return next(float(line.split()[-1]) for line in lines if line.startswith(name)) / 2**20


def charge_thousands(workspaces, prefix, thousands):
    """Charges new keys, a thousand in a batch, until each has been allowed."""

    def send(number):
        keys = [f"{prefix}-{number}-{i}" for i in range(1000)]
        deadline = time.time() + 60
        while keys:
            require(time.time() < deadline, "the first keys were not all allowed")
            answers = batch("charge", workspaces[number % len(workspaces)], keys, amounts={"t": 1})
            keys = [
                key
                for key, answer in zip(keys, answers, strict=False)
                if answer["status"] != "allowed"
            ]

    at_once(send, range(thousands), 4)


def checkpointed_at(fleet, node):
    file = fleet.data(node) / "checkpoint"
    return file.stat().st_mtime if file.exists() else 0


def read_until_checkpoint(fleet, workspace, nodes, since):
    """Reads go through the log, and so fill it without adding keys."""
    deadline = time.time() + 60
    while min(checkpointed_at(fleet, node) for node in nodes) < since:
        require(time.time() < deadline, "no checkpoint was taken")
        for _ in range(20):
            call("GET", f"/v1/workspaces/{workspace}/usage", node=nodes[0])


def record_bytes(fleet, node):
    total = 0
    for file in fleet.data(node).glob("records-*"):
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total


def leaders_of(workspace):
    ranges = call("GET", f"/v1/admin/ranges?workspace={workspace}").get("ranges", [])
    return {each["leader"] for each in ranges} - {None}
