"""If one of a scope's meters has lost its limit, its other meters are billed (clients/README.md).

In each client a scope runs unchecked while the node is paused, and counts 70 tokens and 1 image. The
callers stop. The node wakes, the customers' limits on images are deleted, and the callers start again
on their spool folders. The 70 tokens must be billed. With CONTROL=1 no limit is deleted.
"""

import time

from callers_kit import (
    CONTROL,
    figures,
    freeze,
    java_caller,
    node_caller,
    python_caller,
    spooled,
    start_nodes,
    wake,
)
from harness import SCRATCH, eventually, put, require, settle, verdict

SOURCES = {
    "python": (
        python_caller,
        """
import os, sys
from tallyhall import Client, Unchecked
client = Client(os.environ["URL"], unchecked=Unchecked({"t": 1000}, sys.argv[1]))
print("ready")
input()
with client.stream_reservation("python", {"t": 100, "images": 1}, unchecked_after=0.5) as hold:
    hold.use("t", 70)
    hold.use("images", 1)
print("done")
input()
""",
    ),
    "node": (
        node_caller,
        """
import { Client } from "tallyhall";
const client = new Client(process.env.URL, { unchecked: { atMost: { t: 1000 }, spool: process.argv[2] } });
console.log("ready");
await told();
await client.withStreamReservation("node", { t: 100, images: 1 }, { uncheckedAfterMs: 500 }, (hold) => {
  hold.use("t", 70);
  hold.use("images", 1);
});
console.log("done");
await told();
""",
    ),
    "java": (
        java_caller,
        """
class Main {
  public static void main(String[] words) throws Exception {
    var unchecked = Unchecked.keptIn(Path.of(words[0]), Amounts.of("t", 1000));
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED"))).withUnchecked(unchecked));
    var input = new Scanner(System.in);
    System.out.println("ready");
    input.nextLine();
    var terms = ScopeTerms.of("java", Amounts.of(Map.of("t", 100L, "images", 1L))).uncheckedAfter(Duration.ofMillis(500));
    client.withStreamReservation(terms, hold -> { hold.use("t", 70); hold.use("images", 1); return 0; });
    System.out.println("done");
    input.nextLine();
  }
}
""",
    ),
}


def start_callers():
    callers = [start(source, SCRATCH / name) for name, (start, source) in SOURCES.items()]
    [caller.expect("ready") for caller in callers]
    return callers


nodes = start_nodes()
for name in SOURCES:
    put(name, 1000)
    put(name, 10, name="images")
callers = start_callers()
freeze(nodes)
for caller in callers:
    caller.tell()
    caller.expect("done")
    caller.kill()
wake(nodes)
require(all(spooled(SCRATCH / name) for name in SOURCES), "a bill was not spooled")
for name in () if CONTROL else SOURCES:
    require(
        settle("DELETE", f"/v1/workspaces/{name}/limits/images")["status"] == "ok", "no deletion"
    )
time.sleep(5)
start_callers()
eventually(lambda: all(figures(name)["t"] == 70 for name in SOURCES), 15)
billed = {name: figures(name)["t"] for name in SOURCES}
verdict(f"of 70 tokens, the clients billed {billed}", set(billed.values()) != {70})
