"""A line from the future changes nothing (BK15), and only keys that were first sent before the restore
ended get `too_old` (BK9).

One of the callers' machines has a clock that is 50 s fast, and logs its own `time`. After the restore,
callers with true clocks send new keys, with `first_sent_at` as the clients do. With CONTROL=1 that clock
is right.
"""

import collections
import time

from harness import put, require, settle, verdict
from operator_kit import CONTROL, backup, empty, found, kill, now, restore

found([0])
put("acme", 10**6)
put("other", 10**6)
backup()
empty([1])
settle("POST", "/v1/charge", {"workspace": "acme", "key": "last", "amounts": {"t": 1}})
line = {"op": "charge", "workspace": "acme", "key": "last", "amounts": {"t": 1}}
line["time"] = now(0 if CONTROL else 50)
kill(0)
done = restore([1], [line])
if done.returncode != 0 and "after the cluster's" in done.stderr:
    verdict("the line is refused", False)
require(done.returncode == 0, f"the restore failed: {done.stderr}")

time.sleep(1)
began, seen, last = time.time(), collections.Counter(), {}
for i in range(60):
    body = {"workspace": "other", "key": f"new-{i}", "amounts": {"t": 1}, "first_sent_at": now()}
    answer = settle("POST", "/v1/record" if i % 2 else "/v1/charge", body, 1)
    seen[answer["status"]] += 1
    if answer["status"] != "too_old":
        break
    last = answer
    time.sleep(1)
print(last)
verdict(
    f"new keys of another workspace got {dict(seen)} in the {time.time() - began:.0f} s after the restore",
    seen["too_old"] > 0,
)
