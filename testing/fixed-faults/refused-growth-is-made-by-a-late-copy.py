"""`"grown": false` is a final answer, and "every other final answer binds all attempts" (api/http.md, API18).

A caller holds 10, and asks to grow to 100 while another hold fills the limit. Its node is paused, so it times out and
resends the same numbered report to another node, which says "grown": false. The other hold is released, and the node
wakes. Right: the hold still has 10, and a commit of the whole hold bills 10.
CONTROL=1 pauses no node.
"""

import http.client
import json
import os
import signal
import time

from harness import PORT, Nodes, first_range, put, require, settle, usage, verdict

nodes = Nodes(3, ("--warm-up-seconds=0", "--lanes=1")).start_all()


def send(op, w, key, **more):
    return settle("POST", f"/v1/{op}", {"workspace": w, "key": key, **more}, 1)


spaces = [f"w{n}" for n in range(20)]
for w in spaces:
    put(w, 100)
    for key, amount in (("stream", 10), ("other", 90)):
        require(send("reserve", w, key, amounts={"t": amount})["status"] == "allowed", "no hold")
spaces = [w for w in spaces if first_range(w)["leader"] != "node0"][:5]


def grow(n, w, node, timeout):
    link = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=timeout)
    body = {"workspace": w, "key": "stream", "amounts": {"t": 5}, "hold": {"t": 100}}
    try:
        link.request("POST", "/v1/report", json.dumps(body), {"Tallyhall-Calls": f"77:{n}"})
        return json.loads(link.getresponse().read())
    except TimeoutError:
        return None
    finally:
        link.close()


if not os.environ.get("CONTROL"):
    nodes.process[0].send_signal(signal.SIGSTOP)
for n, w in enumerate(spaces):
    answer = grow(n, w, 0, 0.3) or grow(n, w, 1, 10)
    require(answer.get("grown") is False, f"the growth was not refused: {answer}")
    require(send("release", w, "other")["status"] == "released", "no release")
nodes.process[0].send_signal(signal.SIGCONT)
time.sleep(4)
held = [usage(w, node=1)["held"] for w in spaces]
billed = [send("commit", w, "stream")["billed"]["t"] for w in spaces]
print("held", held, "billed", billed)
wrong = sum(amount != 10 for amount in billed)
verdict(
    f'{wrong} of {len(spaces)} holds that got "grown": false had grown, and were billed 100 for 10',
    wrong,
)
