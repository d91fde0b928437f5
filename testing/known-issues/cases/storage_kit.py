"""Reads a node's metrics."""

import urllib.request

from harness import PORT


def metrics(node):
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}/metrics", timeout=10) as page:
        lines = [line.rpartition(" ") for line in page.read().decode().splitlines()]
    return {
        name.removeprefix("tallyhall_"): float(value)
        for name, _, value in lines
        if name.startswith("tallyhall_")
    }
