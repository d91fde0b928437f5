"""A restore from complete `log_lines` gives the bill that the old cluster had (CL23, BK11).

Each client's scope has a spool, and has reported more than its usage will be. A backup has those reports. The cluster
is frozen as the scopes end, so their spools take the reports back once it wakes. Every bill must be 200 input,
400 cached and 150 output tokens, also after a restore from that backup or from a later one.
CONTROL=1: the cluster is not frozen.
"""

import json
import shutil
import time

from callers_kit import CONTROL, figures, freeze, java_caller, node_caller, python_caller, wake
from edge_kit import one_node
from harness import SCRATCH, URL, eventually, is_healthy, put, require, tallyhall, verdict

JAVA = """
class Main {
  public static void main(String[] a) throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(new Semaphore(0)::acquireUninterruptibly));
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(a[1]), Amounts.of("input_tokens", 9000))));
    var terms = ScopeTerms.of(a[0], Amounts.of(Map.of("input_tokens", 2000L, "cached_tokens", 0L, "output_tokens", 500L)));
    Reservation ended = client.withStreamReservation(terms.uncheckedAfter(Duration.ofSeconds(30)), hold -> {
      var call = new ModelCall(hold, "word".repeat(1000));
      call.heard(" key".repeat(200));
      System.out.println("streaming");
      System.in.read();
      call.used(600, 400, 150);
      return hold;
    });
    System.out.println("[" + String.join(",", ended.logLines()) + "]");
  }
}
"""
PYTHON = """
import os, sys
from tallyhall import Client, ModelCall, Unchecked
client = Client(os.environ["URL"], unchecked=Unchecked({"input_tokens": 9000}, sys.argv[2]))
with client.stream_reservation(sys.argv[1], {"input_tokens": 2000, "cached_tokens": 0, "output_tokens": 500}, unchecked_after=30) as hold:
    call = ModelCall(hold, "word" * 1000)
    call.heard(" key" * 200)
    print("streaming")
    input()
    call.used(600, 400, 150)
print("[" + ",".join(hold.log_lines) + "]")
input()
"""
NODE = """
import { Client, ModelCall } from "tallyhall";
const [workspace, spool] = process.argv.slice(2);
const client = new Client(process.env.URL, { unchecked: { atMost: { input_tokens: 9000 }, spool } });
const ended = await client.withStreamReservation(workspace, { input_tokens: 2000, cached_tokens: 0, output_tokens: 500 }, { uncheckedAfterMs: 30000 }, async (hold) => {
  const call = new ModelCall(hold, "word".repeat(1000));
  call.heard(" key".repeat(200));
  console.log("streaming");
  await told();
  call.used(600, 400, 150);
  return hold;
});
console.log(`[${ended.logLines}]`);
await told();
"""
USAGE = {"input_tokens": 200, "cached_tokens": 400, "output_tokens": 150}
PROGRAMS = {
    "java": (java_caller, JAVA),
    "python": (python_caller, PYTHON),
    "node": (node_caller, NODE),
}


def back_up(name):
    require(tallyhall("backup", SCRATCH / name, "--url", URL).returncode == 0, "no backup")


def wrong_bills():
    return {name: bill for name in PROGRAMS if (bill := figures(name)) != USAGE}


def wrong_bills_after_restoring(name):
    nodes.process[0].kill()
    nodes.process[0].wait()
    shutil.rmtree(nodes.data(0))
    nodes.start(0)
    require(eventually(lambda: is_healthy("live"), 60), "no new node")
    done = tallyhall("restore", SCRATCH / name, "--work", work, "--single", "--url", URL)
    require(done.returncode == 0, f"the restore did not call itself exact: {done.stderr}")
    nodes.wait_ready()
    return wrong_bills()


nodes, callers = one_node(), {}
for name, (start, source) in PROGRAMS.items():
    [put(name, 10**12, name=meter) for meter in USAGE]
    callers[name] = start(source, name, SCRATCH / name)
    callers[name].expect("streaming")
callers["java"].process.terminate()
time.sleep(5)
back_up("during")
if not CONTROL:
    freeze(nodes)
[it.tell() for it in callers.values()]
lines = [line for it in callers.values() for line in json.loads(it.line())]
wake(nodes)
require(eventually(lambda: not wrong_bills(), 30), f"the old cluster billed {wrong_bills()}")
[it.kill() for it in callers.values()]
back_up("after")
work = SCRATCH / "work.jsonl"
work.write_text("".join(json.dumps(line) + "\n" for line in lines))
wrong = {name: wrong_bills_after_restoring(name) for name in ("during", "after")}
verdict(f"the bills that differ from the old cluster's, by backup: {wrong}", any(wrong.values()))
