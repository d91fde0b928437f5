"""A scope's `log_lines` let a restore bill its work (CL23), and with complete logs all work is
billed once.

In each language a stream starts unchecked in a short outage, and counts 4. The node is back, and
the queue's consumer settles that running bill. A backup is taken. The stream counts 60 more and
ends, and the cluster has all 64. It is then restored from the backup and the scopes' lines.
CONTROL=1: the consumer has not settled the running bill before the backup.
"""

import json
import shutil

from callers_kit import (
    CONTROL,
    figures,
    freeze,
    java_caller,
    node_caller,
    python_caller,
    start_nodes,
    wake,
)
from harness import SCRATCH, URL, end, eventually, is_healthy, put, require, tallyhall, verdict

PYTHON = """
import os
from tallyhall import Client, Unchecked

client = Client(os.environ["URL"], unchecked=Unchecked({"t": 1000}, print))
with client.stream_reservation("python", {"t": 100}, unchecked_after=0.3) as hold:
    hold.use("t", 4)
    input()
    hold.use("t", 60)
print(*hold.log_lines, "end", sep="\\n"), input()
"""
TYPESCRIPT = """
import { Client } from "tallyhall";

const client = new Client(process.env.URL, { unchecked: { atMost: { t: 1000 }, spool: (bill) => console.log(bill) } });
const hold = await client.withStreamReservation("typescript", { t: 100 }, { uncheckedAfterMs: 300 }, async (hold) => {
  hold.use("t", 4);
  await told();
  hold.use("t", 60);
  return hold;
});
console.log([...hold.logLines, "end"].join("\\n")), await told();
"""
JAVA = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.handedTo(System.out::println, Amounts.of("t", 1000))));
    var in = new Scanner(System.in);
    var terms = ScopeTerms.of("java", Amounts.of("t", 100)).uncheckedAfter(Duration.ofMillis(300));
    Reservation hold = client.withStreamReservation(terms, it -> {
      it.use("t", 4);
      in.next();
      it.use("t", 60);
      return it;
    });
    System.out.println(String.join("\\n", hold.logLines()) + "\\nend");
    in.next();
  }
}"""
CONSUMER = """
import os, sys
from tallyhall import Client

client = Client(os.environ["URL"])
for bill in sys.stdin:
    print(client.settle(bill).status)
"""


def run(*words):
    done = tallyhall(*words, "--url", URL)
    require(done.returncode == 0, f"{words[0]} failed: {done.stdout[-500:]} {done.stderr[-500:]}")
    return done.stdout


def bills():
    return {name: figures(name)["t"] for name in programs}


nodes, backup, work = start_nodes(), SCRATCH / "backup", SCRATCH / "work.jsonl"
programs = {
    "python": (python_caller, PYTHON),
    "typescript": (node_caller, TYPESCRIPT),
    "java": (java_caller, JAVA),
}
for name in programs:
    put(name, 10**6)
freeze(nodes)
callers = [start(source) for start, source in programs.values()]
running = [caller.line() for caller in callers]
require(all(json.loads(bill)["unchecked"] for bill in running), "a scope was checked")
wake(nodes)
consumer = python_caller(CONSUMER)
for bill in [] if CONTROL else running:
    consumer.tell(bill)
    consumer.expect("committed")
run("backup", backup)
lines = []
for caller in callers:
    caller.tell()
    lines += [line for line in iter(caller.line, "end") if "op" in json.loads(line)]
work.write_text("\n".join(lines) + "\n")
require(eventually(lambda: set(bills().values()) == {64}, 30), f"the old cluster billed {bills()}")

for caller in callers:
    caller.kill()
end(nodes.process[0])
shutil.rmtree(nodes.data(0))
nodes.found_a_cluster = False
nodes.start(0)
require(eventually(lambda: is_healthy("live"), 60), "the new node did not start")
print(run("restore", backup, "--single", "--work", work))
nodes.wait_ready()
verdict(f"each stream used 64; after the restore: {bills()}", set(bills().values()) != {64})
