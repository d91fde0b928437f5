"""A receiver that answers 429 with `Retry-After` is left alone that long, and then gets every alert."""

import time

from harness import Nodes, charge, eventually, put, require, settle, verdict

from webhook_kit import HOOK_PORT, receive

WAIT = 20
Nodes(1).start_all()
posts = receive(
    lambda: (
        (204, {})
        if posts and time.time() >= posts[0].at + WAIT
        else (429, {"Retry-After": str(WAIT)})
    )
)
answer = settle("PUT", "/v1/admin/webhook", {"url": f"http://127.0.0.1:{HOOK_PORT}/"})
require(answer["status"] == "ok", "no webhook")
names = [f"customer-{i}" for i in range(20)]
for name in names:
    put(name, 10, alert_at=[100])
for name in names:
    require(charge(name, "all", 10)["status"] == "allowed", "a charge failed")
require(eventually(lambda: posts, 20), "no alert came")


def taken() -> int:
    return len({post.id for post in list(posts) if post.code == 204})


eventually(lambda: taken() == len(names), WAIT + 40)
early = sum(posts[0].at + 5 < post.at < posts[0].at + WAIT for post in posts)
verdict(
    f"{early} posts came during the wait, and {taken()} of {len(names)} alerts after it",
    early or taken() < len(names),
)
