"""After a restore that lost keys, the database's rows must agree with the cluster's usage (GW17, BL20).

A hold is billed 100, and a late report raises it to 150, so its key has two `billed` rows. The file with the late
report is damaged. Usage still has all 150. FIRST=1: the file with the first bill is damaged instead.
CONTROL=1: nothing is damaged. OTHER=1: the 50 is a charge under another key.
"""

import os
import time

from edge_kit import CONTROL, Database
from harness import SCRATCH, URL, put, require, tallyhall, usage, verdict
from operator_kit import BACKUP, backup, found, kill, must, restore, start, wait

database = Database()


def follow():
    done = tallyhall("feed", "--into", database.url, "--url", URL, "--once")
    require(done.returncode == 0, f"the feed failed: {done.stderr}")


def call(op, key, amount, **more):
    must("POST", f"/v1/{op}", {"workspace": "acme", "key": key, "amounts": {"t": amount}, **more})


def files():
    time.sleep(1)
    backup()
    return set(BACKUP.rglob("*.records"))


found([0])
put("acme", 10**9)
must("PUT", "/v1/workspaces/acme", {"itemise": True})
time.sleep(1)
call("reserve", "job", 100)
call("report", "job", 100, final=True)
first = files()
call("charge", "other", 50) if os.environ.get("OTHER") else call("report", "job", 150, final=True)
second = files() - first
require(first and second, "the keys are not in two files")
for file in [] if CONTROL else first if os.environ.get("FIRST") else second:
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 0xFF
    file.write_bytes(data)
follow()
ROWS = "select key, type, amounts from tallyhall.line_items"
print("before:", database.ask(ROWS))
kill(0)
start(0, data=SCRATCH / "restored")
wait("live", 0)
time.sleep(2)
done = restore([0], [], (), "--accept-guesses", "--skip-damaged-keys")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
follow()
print("after:", database.ask(ROWS))
owed = usage("acme")["used"]
listed = int(
    database.ask("select coalesce(sum((amounts->>'t')::int), 0) from tallyhall.line_items")
)
verdict(f"the cluster bills {owed} and the rows {listed}", owed != listed)
