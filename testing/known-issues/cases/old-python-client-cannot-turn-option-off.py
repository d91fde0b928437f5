"""A Python client of 0.6.0 that turns an option off must succeed in that, or be refused.

That client leaves `rollover=0` and `soft=False` out of its request, and a node now keeps what is left
out. CONTROL=1 uses this release's client.
"""

import sys
from unittest.mock import MagicMock

from fleet import CONTROL
from harness import Nodes, call, require, verdict
from upgrade_kit import OLD

# Only the client's making of requests is needed, and not its transport.
package = MagicMock(__path__=[f"{'.' if CONTROL else OLD.parent}/clients/python/src/tallyhall"])
package.__spec__ = None
sys.modules["tallyhall"] = package
Calls = __import__("tallyhall._calls", fromlist=["Calls"]).Calls


class Client(Calls):
    def _run(self, made):
        return call(made.method, "/v1/workspaces/" + "/".join(made.segments), made.body)


Nodes(1).start_all()
require(Client().put_limit("acme", "t", 9, "month", rollover=5).get("rollover") == 5, "no rollover")
answer = Client().put_limit("acme", "t", 9, "month", rollover=0)
verdict(f"the answer is {answer}", answer["status"] == "ok" and bool(answer.get("rollover")))
