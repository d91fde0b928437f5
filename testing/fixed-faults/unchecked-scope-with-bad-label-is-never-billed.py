"""Work that was served unchecked counts once when the cluster is back (CL27).

A scope's label comes from its user, and has 300 bytes. A healthy cluster refuses it as `invalid`,
and so does the Java client at any time. In an outage it must be refused too, or else be billed.
CONTROL=1: the label is short.
"""

import time

from callers_kit import CONTROL, figures, freeze, node_caller, python_caller, start_nodes, wake
from harness import SCRATCH, put, verdict

PYTHON = """
import os, sys
from tallyhall import Client, Refused, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 100}, sys.argv[1]))
try:
    with client.stream_reservation("python", {"t": 100}, labels={"tag": sys.argv[2]}, unchecked_after=0.3) as hold:
        hold.use("t", 70)
    print(70)
except (Refused, ValueError):
    print(0)
input()
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 100 }, spool: process.argv[2] } });
const options = { labels: { tag: process.argv[3] }, uncheckedAfterMs: 300 };
console.log(await client.withStreamReservation("typescript", { t: 100 }, options, (hold) => hold.use("t", 70)).then(() => "70", () => "0"));
await told();
"""

nodes = start_nodes()
programs = {"python": (python_caller, PYTHON), "typescript": (node_caller, TYPESCRIPT)}
for name in programs:
    put(name, 1000)
freeze(nodes)
label = "x" * (3 if CONTROL else 300)
served = {
    name: int(start(source, SCRATCH / name, label).line())
    for name, (start, source) in programs.items()
}
wake(nodes)
time.sleep(10)
billed = {name: figures(name)["t"] for name in programs}
verdict(f"served {served}, billed {billed}", served != billed)
