"""A stream that waits for its model keeps its hold, and one that nothing can read gives it up.

Each is a generator with a scope that holds a whole limit of 100, and is silent for 80 s. One has
counted nothing, one has counted its prompt, and the reader of the third has gone.
That one is left in a cycle of references, as a framework may leave it.
"""

import time

from clients_kit import start
from harness import Nodes, charge, put, require, usage, verdict

SOURCE = """
import os, sys, tallyhall
workspace, prompt = sys.argv[1], int(sys.argv[2])
def reply(client):
    with client.stream_reservation(workspace, {"t": 100}, ttl=10) as hold:
        hold.use("t", prompt)
        print("open")
        if workspace == "dropped":
            yield
        input()
        hold.use("t", 90 - prompt)
with tallyhall.Client(os.environ["URL"]) as client:
    cycle = [reply(client)]
    cycle.append(cycle)
    next(cycle[0], None)
    del cycle
    if workspace == "dropped":
        input()
"""
PROMPTS = {"quiet": 0, "prompted": 5, "dropped": 5}

Nodes(1).start_all()
callers = []
for workspace, prompt in PROMPTS.items():
    put(workspace, 100, "lifetime")
    callers.append(start(SOURCE, workspace, prompt))
    require(callers[-1].stdout.readline().strip() == "open", "the scope did not open")
time.sleep(80)
others = [charge(workspace, "other", 95)["status"] for workspace in PROMPTS]
for caller in callers:
    caller.communicate("\n")
billed = [(usage(workspace)["used"], usage(workspace)["overage"]) for workspace in PROMPTS]
verdict(
    f"other charges were {others}, and used and overage are {billed}",
    others != ["denied", "denied", "allowed"] or billed != [(90, 0), (90, 0), (100, 0)],
)
