"""Neither the upgrade from 0.8.0 nor a restore across it may send an old event under a new id.

On three nodes of 0.8.0, a whole and a split prepaid customer run low, and pass thresholds of their
own, of a subject and of a member. The nodes are upgraded one at a time. More work and a lower
`alert_below` must then send nothing, and a cut must send only what is new. A restore of the
backup from before all that work must give the same ids.
"""

import shutil
import time
from collections import Counter

from harness import SCRATCH, eventually, require, split, tallyhall, verdict
from operator_kit import Books, backup, kill, log, must, now, process, start, url, wait
from release_kit import launcher_of

from webhook_kit import HOOK_PORT, Post, receive

OLD = launcher_of("0.8.0", "9106b1f8")
NODES, CUSTOMERS = [0, 1, 2], ("whole", "split")


def events(some: list[Post]) -> dict[str, str]:
    return {
        post.id: f"{data['workspace']} {data['usage']['name']} {data.get('percent', 'low')}"
        for post in some
        for data in [post.alert["data"]]
    }


def expect(when: str, *more: str) -> None:
    due.update(f"{customer} {event}" for customer in CUSTOMERS for event in more)
    eventually(lambda: len(events(posts)) >= due.total(), 30)
    time.sleep(10)
    got = Counter(events(posts).values())
    if got != due:
        verdict(f"{when}, {due - got} were missing and {got - due} were too many", True)


def spend(key: str, amount: int) -> None:
    for customer in CUSTOMERS:
        answer = books.decide("charge", customer, key, {"t": amount}, subject="ann", member="k1")
        require(answer["status"] == "allowed", answer)
    time.sleep(2)


def put_for_parties(size: int) -> None:
    for customer in CUSTOMERS:
        for per in ("subject", "member"):
            books.put(customer, per, size, meter="t", per=per, alert_at=[50, 80])


posts, books = receive(), Books()
due: Counter[str] = Counter()
for node in NODES:
    start(node, NODES, launcher=OLD)
wait("live", *NODES)
require(tallyhall("init", "--url", url(0)).returncode == 0, "init failed")
wait("ready", *NODES)
done = tallyhall("webhook", "set", f"http://127.0.0.1:{HOOK_PORT}/", "--url", url(0))
require(done.returncode == 0, f"no webhook: {done.stderr}")
for name in CUSTOMERS:
    books.put(name, "t", 0)
    books.grant(name, "t", "payment", 1000, expires_at="never")
    books.put(name, "t", 0, alert_at=[50], alert_below=500)
put_for_parties(1000)
for name in CUSTOMERS:
    # No line of the logs has this subject, so only the restored cluster's sweep can find it.
    books.put(name, "idle", 1000, meter="u", per="subject", alert_at=[50])
    must(
        "POST",
        "/v1/charge",
        {"workspace": name, "key": "old", "subject": "bob", "amounts": {"u": 400}},
    )
split("split", 3)
backup()
time.sleep(2)
spend("a", 600)
expect("on 0.8.0", "t 50", "t low", "subject 50", "member 50")

for node in NODES:
    process[node].terminate()
    process[node].wait()
    start(node, NODES)
    wait("ready", *NODES)
require(eventually(lambda: any("format 9" in line for line in log(0)), 30), "no format 9")
books.changes.append({"op": "format", "version": 9, "time": now()})
time.sleep(2)
for name in CUSTOMERS:
    books.put(name, "t", 0, alert_below=450)
    books.put(name, "idle", 700, meter="u", per="subject", alert_at=[50])
put_for_parties(700)
expect("after the upgrade and a cut", "subject 80", "member 80", "idle 50")
spend("b", 10)
expect("after more work")

before, sent = events(posts), len(posts)
kill(1, 2)
shutil.rmtree(SCRATCH / "slot1")
done = books.restore("--with-webhook", "--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
eventually(lambda: len(events(posts[sent:])) >= len(before), 30)
time.sleep(10)
after = events(posts[sent:])
verdict(
    f"the old cluster sent {len(before)} ids, and the restored one {len(after)}, "
    f"of which {len(after.keys() - before.keys())} were new",
    after != before,
)
