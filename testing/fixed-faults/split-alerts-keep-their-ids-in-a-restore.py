"""A split workspace's thresholds leave refunded work out, and a restore sends them under the same ids.

After the backup, two jobs are refunded, which must send nothing. Then the threshold is reached
twice, with a refund in between and a raise afterwards. The pauses let a restore know that order.
"""

import time

from harness import eventually, split, tallyhall, verdict
from operator_kit import Books, backup, found, require, url

from webhook_kit import HOOK_PORT, receive

posts = receive()
found([0])
done = tallyhall("webhook", "set", f"http://127.0.0.1:{HOOK_PORT}/", "--url", url(0))
require(done.returncode == 0, f"no webhook: {done.stderr}")
books = Books()
books.put("acme", "t", 1000, alert_at=[80])
split("acme", 4)
backup()
time.sleep(2)
for job, amount in enumerate([700] * 2 + [900]):
    require(books.decide("charge", "acme", f"job-{job}", {"t": amount})["status"] == "allowed", job)
    time.sleep(3)
    require(books.decide("refund", "acme", f"job-{job}")["status"] == "refunded", job)
    time.sleep(3)
books.decide("charge", "acme", "good", {"t": 800})
time.sleep(3)
books.put("acme", "t", 2000, alert_at=[80])
time.sleep(10)
before = {post.id for post in posts}
if len(before) != 2:
    verdict(f"the old cluster sent {len(before)} alerts, and not 2", True)
sent = len(posts)
done = books.restore("--with-webhook")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
eventually(lambda: len(posts) >= sent + 2, 30)
time.sleep(3)
after = {post.id for post in posts[sent:]}
verdict(
    f"the restored cluster sent {len(after)} alerts, {len(after - before)} of them under new ids",
    after != before,
)
