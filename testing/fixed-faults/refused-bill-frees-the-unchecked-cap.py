"""A process never has more unbilled unchecked work than `at_most`, here 100 (CL25). A scope "keeps
what it used, until that is billed".

In each language, a customer without a limit is served 100 tokens in each of three short outages.
Each time the bill is then refused with `no_limit`, and stays in the folder. The customer must be
refused from the second outage on, by the cap and also as one seen without a limit (CL26).
CONTROL=1: the customer has a limit, so each bill is settled.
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
from harness import SCRATCH, put, verdict

PYTHON = """
import os, sys
from tallyhall import Client, Refused, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 100}, sys.argv[1]))
print("ready")
for _ in sys.stdin:
    try:
        with client.stream_reservation("python", {"t": 100}, unchecked_after=0.3) as hold:
            hold.use("t", 100)
        print("served")
    except Refused:
        print("refused")
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 100 }, spool: process.argv[2] } });
for (console.log("ready"); await told(); ) {
  const scope = client.withStreamReservation("typescript", { t: 100 }, { uncheckedAfterMs: 300 }, (hold) => hold.use("t", 100));
  console.log(await scope.then(() => "served", () => "refused"));
}
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(arguments[0]), Amounts.of("t", 100))));
    System.out.println("ready");
    var terms = ScopeTerms.of("java", Amounts.of("t", 100)).uncheckedAfter(Duration.ofMillis(300));
    for (var in = new Scanner(System.in); in.hasNext(); ) {
      in.next();
      try {
        client.withStreamReservation(terms, hold -> { hold.use("t", 100); return null; });
        System.out.println("served");
      } catch (RefusedException e) {
        System.out.println("refused");
      }
    }
  }
}"""

nodes = start_nodes()
programs = {
    "python": (python_caller, PYTHON),
    "typescript": (node_caller, TYPESCRIPT),
    "java": (java_caller, JAVA),
}
callers = {name: start(source, SCRATCH / name) for name, (start, source) in programs.items()}
served = dict.fromkeys(callers, 0)
for name, caller in callers.items():
    put(name, 10**6, name="t" if CONTROL else "other")
    caller.expect("ready")
for _ in range(3):
    freeze(nodes)
    for name, caller in callers.items():
        caller.tell()
        served[name] += 100 * (caller.line() == "served")
    wake(nodes)
    time.sleep(6)
print("in the folders:", {name: len(spooled(SCRATCH / name)) for name in callers})
unbilled = {name: served[name] - figures(name).get("t", 0) for name in callers}
verdict(f"unbilled unchecked work, against a cap of 100: {unbilled}", max(unbilled.values()) > 100)
