"""A killed examples/llm-gateway "bills the rest from its log at its next start" (its README).

Somebody releases a stream's hold, the gateway is killed 2 s later, and starts again. All that its log has must be
billed, and nothing that is billed may be called unbilled. CONTROL=1: nobody releases.
"""

import http.client
import shutil
import time

from callers_kit import CONTROL, TYPESCRIPT, Caller, build_typescript, figures, start_nodes
from harness import PORT, SCRATCH, URL, eventually, put, require, settle, verdict

start_nodes()
build_typescript()
put("acme", 10**6, name="tokens")
folder, log = shutil.copytree("examples/llm-gateway", SCRATCH / "example"), SCRATCH / "log.jsonl"
shutil.rmtree(folder / "node_modules", ignore_errors=True)
(folder / "node_modules").mkdir()
(folder / "node_modules/tallyhall").symlink_to(TYPESCRIPT)


def start():
    settings = {"TALLYHALL_URL": URL, "PORT": str(PORT + 20), "DELIVERY_LOG": str(log)}
    gateway = Caller(["node", folder / "main.js"], settings)
    gateway.expect(f"ready http://127.0.0.1:{PORT + 20}")
    return gateway


gateway, link = start(), http.client.HTTPConnection("127.0.0.1", PORT + 20)
link.request(
    "GET",
    "/chat?workspace=acme&max_tokens=900&prompt=" + "a+" * 900,
    headers={"Idempotency-Key": "k"},
)
response = link.getresponse()
require(response.status == 200, response.status)
time.sleep(1)
if not CONTROL:
    require(
        settle("POST", "/v1/release", {"workspace": "acme", "key": "chat:k"})["status"]
        == "released",
        "no hold",
    )
time.sleep(2.4)
gateway.kill()
delivered = len(log.read_text().splitlines())
gateway = start()
require(eventually(lambda: not figures("acme", "held")["tokens"], 90), "the hold did not end")
billed, said = figures("acme")["tokens"], gateway.log().strip()
verdict(
    f"{billed} of {delivered} tokens are billed; the gateway says {said[:260]!r}",
    billed != delivered or said,
)
