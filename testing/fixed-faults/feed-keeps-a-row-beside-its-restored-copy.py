"""After a restore that lost keys, the database's views must agree with the cluster's usage.

A file of keys is damaged, and the restore gets the complete log of work. Its lines have the application's
own `time`, 5 ms before `decided_at`. So the restored cluster has a row for each, and each must be in the views
once. CONTROL=1: nothing is damaged. SHIFT=0: the lines have `decided_at` itself.
"""

import os
import time

from edge_kit import CONTROL, Database
from harness import SCRATCH, URL, instant, put, require, tallyhall, usage, verdict
from operator_kit import BACKUP, backup, found, kill, must, restore, start, wait

database, work, SHIFT = Database(), [], int(os.environ.get("SHIFT", -5))


def charge(key, amount):
    call = {"workspace": "acme", "key": key, "amounts": {"t": amount}}
    at = instant(must("POST", "/v1/charge", call)["decided_at"])
    work.append(call | {"op": "charge", "time": round(at * 1000) + SHIFT})


def follow():
    done = tallyhall("feed", "--into", database.url, "--url", URL, "--once")
    require(done.returncode == 0, f"the feed failed: {done.stderr}")


def total(table):
    return int(
        database.ask(f"select coalesce(sum((amounts->>'t')::int), 0) from tallyhall.{table}")
    )


found([0])
put("acme", 10**9)
must("PUT", "/v1/workspaces/acme", {"itemise": True})
time.sleep(1)
charge("kept", 10_000)
backup()
first_files = set(BACKUP.rglob("*.records"))
for i in range(100):
    charge(f"k{i}", 1)
time.sleep(1)
backup()
damaged = set(BACKUP.rglob("*.records")) - first_files
require(damaged, "the keys are not in two files")
for file in [] if CONTROL else damaged:
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 0xFF
    file.write_bytes(data)
charge("later", 300_000)
follow()
kill(0)
start(0, data=SCRATCH / "restored")
wait("live", 0)
time.sleep(2)
done = restore([0], work, (), "--accept-guesses", "--skip-damaged-keys")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
follow()
print(database.ask("select id, decided_at from tallyhall.line_items where key = 'k7'"))
twice = database.ask("select count(*) - count(distinct key) from tallyhall.line_items")
owed, listed = usage("acme")["used"], total("line_items")
verdict(
    f"the cluster bills {owed} and the rows {listed}; {twice} keys have two rows", owed != listed
)
