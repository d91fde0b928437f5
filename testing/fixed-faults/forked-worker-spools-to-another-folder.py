"""A spooled bill counts once when the cluster is back, also after a kill, in a forked server too.

A Python client has the manual's spool="bills". The program then forks and changes its directory, as a
daemon or a job with a working folder does. In an outage the child counts 70 unchecked tokens, and is
killed. The parent still runs, and must settle them. With CONTROL=1 the child stays in its directory.
"""

from callers_kit import CONTROL, figures, freeze, python_caller, start_nodes, wake
from harness import SCRATCH, eventually, put, verdict

nodes = start_nodes()
put("acme", 1000)
(SCRATCH / "app/job").mkdir(parents=True)
caller = python_caller(
    f"""
import os, signal
from tallyhall import Client, Unchecked
client = Client(os.environ["URL"], unchecked=Unchecked(at_most={{"t": 1000}}, spool="bills"))
print("ready")
input()
if not os.fork():
    os.chdir({"." if CONTROL else "job"!r})
    with client.stream_reservation("acme", {{"t": 100}}, unchecked_after=0.5) as hold:
        hold.use("t", 70)
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
print("done")
input()
""",
    cwd=SCRATCH / "app",
)
caller.expect("ready")
freeze(nodes)
caller.tell()
caller.expect("done")
wake(nodes)
eventually(lambda: figures("acme")["t"] == 70, 20)
left = [str(file.parent.relative_to(SCRATCH)) for file in (SCRATCH / "app").rglob("*.json")]
billed = figures("acme")["t"]
verdict(
    f"{billed} of 70 tokens are billed, and bills lie in {left}; the log has {caller.log()!r}",
    billed != 70,
)
