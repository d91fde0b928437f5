"""A restore sends an old event under its old id, or else names the workspace (GW22, BK14).

After the backup, a user's limit is raised, cut again and changed nine times more. The user then
reaches 80%. CONTROL=1 leaves the nine changes out, and nothing may be named.
"""

import json
import time

from harness import eventually, require, tallyhall, verdict
from operator_kit import CONTROL, Books, backup, found, url

from webhook_kit import HOOK_PORT, receive


def resize(size: int) -> None:
    require(books.put("w", "t", size, per="subject", alert_at=[50, 80])["status"] == "ok", size)
    time.sleep(1)


def spend(key: str, amount: int) -> None:
    answer = books.decide("charge", "w", key, {"t": amount}, subject="ann")
    require(answer["status"] == "allowed", answer)


def ids_at_80() -> list[str]:
    return [post.id for post in posts if post.alert["data"]["percent"] == 80]


posts, books = receive(), Books()
found([0])
done = tallyhall("webhook", "set", f"http://127.0.0.1:{HOOK_PORT}/", "--url", url(0))
require(done.returncode == 0, f"no webhook: {done.stderr}")
resize(1000)
spend("a", 600)
backup()
time.sleep(2)
for size in (2000, 1000, *([] if CONTROL else range(1001, 1010))):
    resize(size)
spend("b", 250)
require(eventually(ids_at_80, 20), "the old cluster sent no alert")

sent = len(ids_at_80())
done = books.restore("--with-webhook", "--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
require(eventually(lambda: len(ids_at_80()) > sent, 20), "the restored cluster sent no alert")
ids, named = set(ids_at_80()), json.loads(done.stdout)["undetermined"]
verdict(
    f"one event came under {len(ids)} ids, and {len(named)} periods are named",
    (len(ids) > 1 or bool(named)) if CONTROL else (len(ids) > 1 and not named),
)
