"""After a restore, `bill-log` and `feed --into` must go on without steps by hand.

Ten lines are billed, and a backup has the first seven. A charge, and another commit of a hold, are
lost with the last three. The command and one part of the feed run throughout, and the other part
comes back later, to tables as 0.8.0 made them. The bill and the database's views must then agree,
and the lost rows must be kept. It needs Debian's PostgreSQL.
"""

import time

from edge_kit import SMALL_HEAP, Database, bill_log, lines, rejected
from harness import (
    LAUNCHER,
    SCRATCH,
    URL,
    end,
    eventually,
    put,
    require,
    spawn,
    tallyhall,
    usage,
    verdict,
)
from operator_kit import backup, found, kill, must, restore, start, wait

LOG, STATE = SCRATCH / "tallyhall.log", SCRATCH / "state"
database = Database()


def feed(part):
    return ["feed", "--into", database.url, "--url", URL, "--workspace", "acme", "--part", part]


def decide(op, key, amount):
    ttl = {"ttl_ms": 3_600_000} if op == "reserve" else {}
    must("POST", f"/v1/{op}", {"workspace": "acme", "key": key, "amounts": {"t": amount}, **ttl})


def log(prefix, count):
    with LOG.open("a") as file:
        file.write(lines(prefix, count))


def invoiced():
    return int(database.ask("select sum(billed) from tallyhall.work", check=False) or 0)


def agree_on(amount):
    return eventually(lambda: usage("acme")["used"] == invoiced() == amount, 90)


found([0])
put("acme", 10**9)
must("PUT", "/v1/workspaces/acme", {"itemise": True})
LOG.touch()
biller = spawn(bill_log(LOG, STATE), env=SMALL_HEAP)
followers = [spawn([LAUNCHER, *feed(part), "--every=1"], env=SMALL_HEAP) for part in ("1/2", "2/2")]
log("kept", 7)
for i in range(20):
    decide("charge", f"kept-{i}", 100)
decide("reserve", "hold", 50_000)
require(agree_on(2_007), "the first work was not stored")
backup()
log("lost", 3)
decide("charge", "lost", 10_000)
decide("commit", "hold", 40_000)
require(agree_on(52_010), "the later work was not stored")
end(followers[1])
database.ask("drop table tallyhall.lost_line_items, tallyhall.rereadings, tallyhall.reread_items")

kill(0)
start(0, data=SCRATCH / "restored")
wait("live", 0)
time.sleep(2)
done = restore([0], (), (), "--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
decide("commit", "hold", 30_000)
if not eventually(lambda: usage("acme")["used"] == 32_010, 60):
    verdict(f"the bill is {usage('acme')['used']}, with {rejected(STATE)} rejected", True)
rereads = "select count(*) from tallyhall.rereadings"
if not eventually(lambda: database.ask(rereads, check=False) == "1", 60):
    verdict("the follower does not read again", True)
if database.ask("select count(*) from tallyhall.lost_line_items") != "0":
    verdict("rows were set aside before every part had been read again", True)
later = tallyhall(*feed("2/2"), "--once")
print(later.stdout, later.stderr)
is_right = later.returncode == 0 and agree_on(32_010)
lost = database.ask("select sum((amounts->>'t')::int) from tallyhall.lost_line_items")
are_running = biller.poll() is None and followers[0].poll() is None
verdict(
    f"the views have {invoiced()} of 32010, and {lost} of 50003 are set aside",
    not (is_right and are_running and lost == "50003") or rejected(STATE),
)
