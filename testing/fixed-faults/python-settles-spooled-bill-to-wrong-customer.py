"""A bill that one client leaves in a spool folder must be billed to its own workspace and subject,
whichever language settles it (CL27, CL28).

A Node.js process serves the user "José" of the workspace "müller" unchecked, and ends. A Python
process whose locale is Latin-1 then settles the folder. Python on Windows reads files in the same
way, as cp1252. The cluster has a default plan. CONTROL=1: Python's locale is UTF-8.
"""

import subprocess
from urllib.parse import quote

from callers_kit import (
    CONTROL,
    figures,
    freeze,
    node_caller,
    python_caller,
    spooled,
    start_nodes,
    wake,
)
from harness import SCRATCH, eventually, require, settle, verdict

SERVER = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 1000 }, spool: process.argv[2] } });
await client.withStreamReservation("m\\u00fcller", { t: 100 }, { subject: "Jos\\u00e9", uncheckedAfterMs: 300 }, (hold) => {
  hold.use("t", 70);
  console.log(hold.unchecked ? "unchecked" : "checked");
});
process.exit();
"""
SETTLER = """
import locale, os, sys
from tallyhall import Client, Unchecked

with Client(os.environ["URL"], unchecked=Unchecked({"t": 1000}, sys.argv[1])):
    print(locale.getpreferredencoding(False))
    input()
"""


def locale_for_python():
    if CONTROL:
        return {"LC_ALL": "C.UTF-8"}
    make = ["localedef", "-i", "de_DE", "-f", "ISO-8859-1", SCRATCH / "de_DE.ISO-8859-1"]
    try:
        subprocess.run(make, capture_output=True, check=True)
    except (OSError, subprocess.CalledProcessError):
        return {"LC_ALL": "C", "PYTHONUTF8": "0"}
    return {"LC_ALL": "de_DE.ISO-8859-1", "LOCPATH": str(SCRATCH)}


nodes, folder = start_nodes(), SCRATCH / "bills"
plan = {"default": True, "limits": {"t": {"limit": 1000, "period": "month"}}}
require(settle("PUT", "/v1/plans/free", plan)["status"] == "ok", "no default plan")
freeze(nodes)
server = node_caller(SERVER, folder)
server.expect("unchecked")
server.wait()
wake(nodes)
require(len(spooled(folder)) == 1, "the spool has no bill")
settler = python_caller(SETTLER, folder, env=locale_for_python())
print("Python's encoding:", settler.line())
require(eventually(lambda: not spooled(folder), 30), f"the bill stays: {settler.log()}")
names = ["müller", "mÃ¼ller", "m\ufffd\ufffdller"]
billed = {name: n for name in names if (n := figures(quote(name)).get("t"))}
verdict(
    f"70 were served to müller; the file is deleted, and billed are {billed!a}",
    billed != {"müller": 70},
)
