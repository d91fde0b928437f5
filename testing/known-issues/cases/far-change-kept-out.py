"""A far caller's change of a limit is made while a near caller keeps changing that limit.

Both take tickets as docs/api.md says, and begin again when they are overtaken. The far one's round
trip is 400 ms, and it tries for 15 s. With CONTROL=1 the near one changes another limit.
"""

import http.client
import itertools
import json
import threading
import time

from fleet import CONTROL, Fleet
from harness import PORT, put, require, verdict

done, near_answers, far_answers = threading.Event(), [], []


def send(name, size, ticket, one_way):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=15)
    body = json.dumps({"limit": size, "period": "month"})
    time.sleep(one_way)
    link.request("PUT", f"/v1/workspaces/acme/limits/{name}", body, {"Tallyhall-Ticket": ticket})
    answer = json.loads(link.getresponse().read())
    link.close()
    time.sleep(one_way)
    return answer


def change(name, size, one_way):
    offer = send(name, size, "none", one_way)
    if "ticket" in offer:
        offer = send(name, size, str(offer["ticket"]), one_way)
    return offer["status"]


def keep_changing():
    for size in itertools.count(1000):
        near_answers.append(change("other" if CONTROL else "t", size, 0))
        if done.wait(0.02):
            return


fleet = Fleet()
fleet.start(0)
fleet.wait_ready(0)
put("acme", 100)
near = threading.Thread(target=keep_changing, daemon=True)
near.start()
time.sleep(2)
deadline = time.time() + 15
while "ok" not in far_answers and time.time() < deadline:
    far_answers.append(change("t", 5, 0.2))
require(near.is_alive() and "ok" in near_answers, "the near caller made no changes")
done.set()
near.join()
require(set(far_answers) <= {"ok", "busy"}, f"the far caller got {far_answers}")
verdict(
    f"the far change was {far_answers[-1]} at attempt {len(far_answers)}, beside {near_answers.count('ok')} near changes",
    "ok" not in far_answers,
)
