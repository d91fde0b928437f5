"""After a restore a split workspace's sliding window "never counts too little", or else the command
names the limit (cli/restore.md, BK11).

A window of 40 s allows 100. A hold of 100 is committed after 32 s, and fills it for 40 s from then. The
log has that commit with its reserve's `decided_at`, as the manual asks. Both clusters are read 50 s
after the reserve. With CONTROL=1 the hold is made just before its commit.
"""

import json
import time

from harness import charge, split, usage, verdict
from operator_kit import CONTROL, Books, backup, empty, found, require, restore

found([0])
books = Books()
books.put("acme", "t", 100, "second", every=40, sliding=True)
split("acme", 2)
backup()
empty([1])
began = time.time()
time.sleep(32 if CONTROL else 0)
books.decide("reserve", "acme", "stream", {"t": 100})
time.sleep(max(0, began + 32 - time.time()))
books.decide("commit", "acme", "stream", {"t": 100})

done = restore([1], books.work, books.changes, "--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
answer = json.loads(done.stdout)
named = answer["undetermined"] + answer["unsure_usage"]
time.sleep(max(0, began + 50 - time.time()))
old, new = [
    (usage("acme", node=i)["remaining"], charge("acme", "more", 100, node=i)["status"])
    for i in (0, 1)
]
require(old == (0, "denied"), f"the old cluster has {old}")
verdict(
    f"(remaining, a charge of 100) is {old} in the old cluster and {new} in the restored one; "
    f"{len(named)} limits are named",
    new != old and not named,
)
