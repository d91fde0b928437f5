"""After a restore that lost keys, the database's views must agree with the cluster's usage.

A first backup has two charges. A second adds 1,500 more, a refund of one of the first and an open
hold, and its file of keys is damaged. A later charge and the hold's commit are in no backup, so only
their rows may be set aside. With CONTROL=1 nothing is damaged. It needs Debian's PostgreSQL.
"""

import time

from edge_kit import CONTROL, Database
from harness import SCRATCH, URL, put, require, tallyhall, usage, verdict
from operator_kit import BACKUP, backup, found, kill, must, restore, start, wait

database = Database()


def decide(op, key, amount, **more):
    must("POST", f"/v1/{op}", {"workspace": "acme", "key": key, "amounts": {"t": amount}, **more})


def follow():
    done = tallyhall("feed", "--into", database.url, "--url", URL, "--once")
    require(done.returncode == 0, f"the feed failed: {done.stderr}")


def total(table):
    signed = "(amounts->>'t')::int * case type when 'billed' then 1 else -1 end"
    return int(database.ask(f"select coalesce(sum({signed}), 0) from tallyhall.{table}"))


found([0])
put("acme", 10**9)
put("acme", 10**9, name="each", meter="t", per="subject")
must("PUT", "/v1/workspaces/acme", {"itemise": True})
decide("charge", "kept", 10_000, subject="ann")
decide("charge", "refunded", 20_000, subject="ann")
backup()
first_files = set(BACKUP.rglob("*.records"))
charge = {"op": "charge", "workspace": "acme", "amounts": {"t": 1}, "subject": "bob"}
for part in range(3):
    must("POST", "/v1/batch", {"requests": [charge | {"key": f"{part}-{i}"} for i in range(500)]})
decide("refund", "refunded", 20_000)
decide("reserve", "hold", 50_000, ttl_ms=3_600_000, subject="ann")
time.sleep(1)
backup()
damaged = set(BACKUP.rglob("*.records")) - first_files
require(damaged and first_files <= set(BACKUP.rglob("*.records")), "the keys are not in two files")
for file in [] if CONTROL else damaged:
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 0xFF
    file.write_bytes(data)
decide("charge", "lost", 300_000, subject="ann")
decide("commit", "hold", 40_000)
follow()
require(total("line_items") == 351_500, "the rows were not stored")

kill(0)
start(0, data=SCRATCH / "restored")
wait("live", 0)
time.sleep(2)
done = restore([0], (), (), "--accept-guesses", "--skip-damaged-keys")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
follow()
row = usage("acme")
owed, listed, lost = row["used"] - row["refunded"], total("line_items"), total("lost_line_items")
verdict(
    f"the cluster bills {owed} and the rows {listed}, and {lost} of 340000 are set aside",
    owed != listed or lost != 340_000,
)
