"""`restore --changes` takes a workspace's PUT as it was sent, with its `if_limits`.

CONTROL=1 sends that PUT without the field.
"""

import time

from harness import usage, verdict
from operator_kit import CONTROL, Books, backup, found

found((0,))
books = Books()
books.plan("pro", {"t": {"limit": 1000, "period": "month"}})
version = books.put("acme", "t", 10)["version"]
time.sleep(1.5)
backup()
time.sleep(1.5)
books.workspace("acme", plan="pro", **({} if CONTROL else {"if_limits": {"t": version}}))
done = books.restore()
if done.returncode != 0:
    verdict(f"the restore is refused: {done.stderr[:200]}", True)
size = usage("acme", node=1)["limit"]
verdict(f"the limit is {size}", size != 1000)
