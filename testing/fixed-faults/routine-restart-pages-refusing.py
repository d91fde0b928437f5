"""Right: a restart in turn by docs/operations.md, in which every caller gets its decision at the
first try, pages nobody. TallyhallRefusing says "Over 1% of attempts get no decision".

Five nodes get 5 charges a second. Their real counters are scraped every 5 s through the restarts.
The series then go on for 12 minutes with only allowed charges at the same rate, and promtool runs
deploy/alerts.yml over them. CONTROL=1 restarts nothing.
"""

import collections
import os
import random
import threading
import time

os.environ["SLOTS"] = "5"
import itertools

from harness import PORT, at_once, call, eventually, put, require, verdict
from operator_kit import found, process, start, wait
from trial_kit import CONTROL, firing, scrape

SLOTS, STEP, RATE = (0, 1, 2, 3, 4), 5, 5
found(SLOTS)
customers = [f"customer-{i}" for i in range(100)]
at_once(lambda name: put(name, 10**9), customers, 8)
for node in SLOTS:
    at_once(lambda name: call("GET", f"/v1/workspaces/{name}/usage", node=node), customers, 8)
time.sleep(5)

serving, answers, samples, ending = set(SLOTS), collections.Counter(), [], threading.Event()


def load():
    begun, sent = time.time(), 0
    while not ending.wait(max(0, begun + sent / RATE - time.time())):
        sent += 1
        body = {"workspace": random.choice(customers), "key": f"k{sent}", "amounts": {"t": 1}}
        answers[call("POST", "/v1/charge", body, random.choice(list(serving)))["status"]] += 1


def watch():
    begun = time.time()
    while not ending.wait(max(0, begun + len(samples) * STEP - time.time())):
        samples.append([scrape(PORT + node) for node in SLOTS])


threads = [threading.Thread(target=job, daemon=True) for job in (load, watch)]
for thread in threads:
    thread.start()
time.sleep(6)
for node in SLOTS:
    if not CONTROL:
        serving.discard(node)
        time.sleep(0.5)
        process[node].terminate()
        process[node].wait()
        start(node, SLOTS)
        wait("ready", node)
        healthy = eventually(lambda: call("GET", "/v1/admin/status").get("state") == "healthy", 60)
        require(healthy, "the cluster did not become healthy")
        serving.add(node)
    time.sleep(3)
time.sleep(15)
ending.set()
for thread in threads:
    thread.join()
require(set(answers) == {"allowed"}, f"some callers were really refused: {dict(answers)}")

BEFORE, AFTER = 600 // STEP, 720 // STEP
series, redirects = {}, 0
for node in SLOTS:
    seen = [sample[node] for sample in samples]
    names = {name for one in seen if one for name in one if "attempts_total" in name}
    for name in names:
        values = [None if one is None else one.get(name, 0) for one in seen]
        known = [value for value in values if value is not None]
        if '"moving"' in name:
            redirects += sum(b - a if b >= a else b for a, b in itertools.pairwise(known))
        step = RATE * STEP / len(SLOTS) if '"charge"' in name and '"allowed"' in name else 0
        # Only the first process's counter is raised by the ten quiet minutes that come before.
        lift, last, middle = step * BEFORE, 0, []
        for value in values:
            lift = 0 if value is None or value < last else lift
            last = last if value is None else value
            middle.append("stale" if value is None else f"{value + lift:f}")
        labelled = name.replace("{", f'{{job="tallyhall",instance="node{node}",')
        before = f"{known[0]:f}+{step:f}x{BEFORE - 1}"
        series[labelled] = (
            f"{before} {' '.join(middle)} {known[-1] + lift + step:f}+{step:f}x{AFTER}"
        )
times = range(600, 600 + 720, 10)
fired = firing(series, STEP, times, 'alertstate="firing",alertname="TallyhallRefusing"')
paging = 10 * sum(map(bool, fired.values()))
verdict(
    f"{answers['allowed']} of {answers['allowed']} callers were allowed at the first try; {redirects:.0f} "
    f"attempts counted as moving; TallyhallRefusing pages for {paging} s",
    paging > 0,
)
