"""A customer whom the client has seen without a limit is refused (CL26), and unchecked work is
for when no decision comes (CL24).

Each client opens a scope with a wait of 8 s for a workspace that has no limit. The node is frozen
for 3 s, and then answers the resend with `no_limit`. CONTROL=1: it is not frozen.
"""

import time

from callers_kit import CONTROL, freeze, java_caller, node_caller, python_caller, start_nodes, wake
from harness import SCRATCH, put, verdict

PYTHON = """
import os, sys
from tallyhall import Client, Refused, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 100}, sys.argv[1]))
print(client.charge("other", {"t": 1}).status), input()
try:
    with client.stream_reservation("nobody", {"t": 100}, unchecked_after=8) as hold:
        print("ran")
except Refused as refusal:
    print(refusal.answer.status)
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 100 }, spool: process.argv[2] } });
console.log((await client.charge("other", { t: 1 })).status), await told();
console.log(await client.withStreamReservation("nobody", { t: 100 }, { uncheckedAfterMs: 8000 }, () => "ran").catch((e) => e.answer.status));
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("t", 100))));
    System.out.println(client.charge("other", Amounts.of("t", 1)).status().name().toLowerCase());
    System.in.read();
    try {
      var terms = ScopeTerms.of("nobody", Amounts.of("t", 100)).uncheckedAfter(Duration.ofSeconds(8));
      System.out.println(client.<String, RuntimeException>withStreamReservation(terms, hold -> "ran"));
    } catch (RefusedException e) {
      System.out.println(e.decision().status().name().toLowerCase());
    }
  }
}"""

nodes = start_nodes()
put("other", 1000)
programs = {
    "python": (python_caller, PYTHON),
    "typescript": (node_caller, TYPESCRIPT),
    "java": (java_caller, JAVA),
}
callers = {name: start(source, SCRATCH / name) for name, (start, source) in programs.items()}
for caller in callers.values():
    caller.expect("allowed")
if not CONTROL:
    freeze(nodes)
for caller in callers.values():
    caller.tell()
time.sleep(3)
wake(nodes)
outcomes = {name: caller.line() for name, caller in callers.items()}
verdict(f"the scope of a customer with no limit: {outcomes}", "ran" in outcomes.values())
