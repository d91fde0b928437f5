"""A scope keeps its share of the cap only until its work is billed (CL25; clients/README.md, "The cap").

The cap is 1,000. An admitted scope of 100, with steps of 1,000, loses the cluster, grows from the cap, counts 60
in all and ends. The cluster returns, the 60 are billed, and the spool is empty. In the next outage a scope of 200
must start unchecked, since the process has no unbilled work. CONTROL=1: the first scope ends after the outage.
"""

import time

from callers_kit import (
    CONTROL,
    LARGE,
    figures,
    freeze,
    java_caller,
    node_caller,
    python_caller,
    spooled,
    start_nodes,
    wake,
)
from harness import SCRATCH, eventually, put, require, verdict

PYTHON = """
import os, sys
from tallyhall import Client, Refused, Unchecked
workspace, folder = sys.argv[1:]
client = Client(os.environ["URL"], unchecked=Unchecked({"t": 1000}, folder))
client.usage(workspace)
with client.stream_reservation(workspace, {"t": 100}, unchecked_after=1, grow_by={"t": 1000}) as hold:
    print("unchecked" if hold.unchecked else "admitted"); input()
    hold.use("t", 60); input()
print("ended"); input()
try:
    with client.stream_reservation(workspace, {"t": 200}, unchecked_after=1) as hold:
        print("ran")
except Refused as refused:
    print("refused")
"""
NODE = """
import { Client } from "tallyhall";
const [workspace, spool] = process.argv.slice(2);
const client = new Client(process.env.URL, { unchecked: { atMost: { t: 1000 }, spool } });
await client.usage(workspace);
await client.withReservation(workspace, { t: 100 }, { uncheckedAfterMs: 1000, growBy: { t: 1000 } }, async (hold) => {
  console.log(hold.unchecked ? "unchecked" : "admitted"); await told();
  hold.use("t", 60); await told();
});
console.log("ended"); await told();
console.log(await client.withStreamReservation(workspace, { t: 200 }, { uncheckedAfterMs: 1000 }, async () => "ran").catch(() => "refused"));
"""
JAVA = """
class Main {
  public static void main(String[] a) throws Exception {
    var in = new Scanner(System.in);
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(a[1]), Amounts.of("t", 1000))));
    client.decide(Request.Decide.check(a[0], Amounts.of("t", 1)));
    var wait = Duration.ofSeconds(1);
    client.withStreamReservation(ScopeTerms.of(a[0], Amounts.of("t", 100)).uncheckedAfter(wait).growingBy(Amounts.of("t", 1000)), hold -> {
      System.out.println(hold.unchecked() ? "unchecked" : "admitted"); in.nextLine();
      hold.use("t", 60); return in.nextLine();
    });
    System.out.println("ended"); in.nextLine();
    try {
      System.out.println((String) client.withStreamReservation(ScopeTerms.of(a[0], Amounts.of("t", 200)).uncheckedAfter(wait), hold -> "ran"));
    } catch (RefusedException e) {
      System.out.println("refused");
    }
  }
}
"""
nodes = start_nodes()
callers = {}
for name, start, source in (
    ("python", python_caller, PYTHON),
    ("node", node_caller, NODE),
    ("java", java_caller, JAVA),
):
    put(name, LARGE)
    callers[name] = start(source, name, SCRATCH / name)
    callers[name].expect("admitted")
everyone = callers.values()
freeze(nodes)
[it.tell() for it in everyone]
time.sleep(2.5)
if CONTROL:
    wake(nodes)
    time.sleep(3)
[it.tell() for it in everyone]
[it.expect("ended") for it in everyone]
wake(nodes)
for name in callers:
    require(
        eventually(lambda: figures(name)["t"] == 60 and not spooled(SCRATCH / name), 30),
        f"{name} was not billed",
    )
time.sleep(5)
freeze(nodes)
[it.tell() for it in everyone]
ends = {name: it.line() for name, it in callers.items()}
wake(nodes)
verdict(
    f"with nothing unbilled and a cap of 1000, a scope of 200 in the next outage: {ends}",
    set(ends.values()) != {"ran"},
)
