"""A prepaid customer must be warned before their balance is gone, also after a small top-up.

They spend 990 of 1,000, add 100, and spend all but 5, while a user of theirs passes a threshold.
All that comes after the backup, so a restored cluster must send the same alerts under the same ids.
"""

import time

from harness import eventually, split, tallyhall, verdict
from operator_kit import Books, backup, found, require, url

from webhook_kit import HOOK_PORT, Post, receive


def told(some: list[Post]) -> dict[str, tuple[str, int]]:
    data = {post.id: post.alert["data"] for post in some}
    return {
        key: (it["subject"], it["percent"]) if "subject" in it else ("balance", it["balance"])
        for key, it in data.items()
    }


def spend(key: str, amount: int, alerts: int) -> None:
    answer = books.decide("charge", "acme", key, {"t": amount}, subject="ann")
    require(answer["status"] == "allowed", answer)
    if not eventually(lambda: len(told(posts)) >= alerts, 30):
        verdict(f"after {key}, only {told(posts)} came", True)
    time.sleep(2)


posts = receive()
found([0])
done = tallyhall("webhook", "set", f"http://127.0.0.1:{HOOK_PORT}/", "--url", url(0))
require(done.returncode == 0, f"no webhook: {done.stderr}")
books = Books()
books.put("acme", "t", 0)
books.put("acme", "each", 2000, meter="t", per="subject", alert_at=[50])
books.grant("acme", "t", "first", 1000, expires_at="never")
split("acme", 3)
backup()
time.sleep(2)
books.put("acme", "t", 0, alert_below=50)
time.sleep(2)
spend("a", 990, 1)
books.grant("acme", "t", "second", 100, expires_at="never")
time.sleep(2)
spend("b", 105, 3)
before, sent = told(posts), len(posts)
if sorted(before.values()) != [("ann", 50), ("balance", 5), ("balance", 10)]:
    verdict(f"the old cluster sent {before}", True)
done = books.restore("--with-webhook", "--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
eventually(lambda: len(told(posts[sent:])) >= 3, 30)
time.sleep(3)
after = told(posts[sent:])
verdict(f"the old cluster sent {before}, and the restored one {after}", after != before)
