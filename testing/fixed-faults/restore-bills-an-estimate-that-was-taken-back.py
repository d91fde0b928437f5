"""A restore from complete `log_lines` gives the bill that the old cluster had, or names the workspace (CL23).

A scope that may run unchecked, and so has a spool, is admitted on a healthy cluster. Its usage is below what it has
reported, so it releases its hold and the usage is recorded. In Java that takes only a SIGTERM with a graceful drain: the
prompt's estimate is 1,000, and its usage 600. In Python and Node.js, the model counts fewer tokens than words.
CONTROL=1: the scopes have no spool.
"""

import json
import shutil
import time

from callers_kit import CONTROL, figures, java_caller, model_limits, node_caller, python_caller
from edge_kit import one_node
from harness import SCRATCH, URL, eventually, is_healthy, require, tallyhall, verdict

JAVA = """
class Main {
  public static void main(String[] a) throws Exception {
    var drained = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> { try { drained.await(); } catch (InterruptedException e) {} }));
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED")))
        .withUnchecked(Unchecked.keptIn(Path.of(a[1]), Amounts.of("input_tokens", 9000))));
    var terms = ScopeTerms.of(a[0], Amounts.of(Map.of("input_tokens", 2000L, "output_tokens", 500L)));
    Reservation ended = client.withStreamReservation(a[2].equals("spool") ? terms.uncheckedAfter(Duration.ofSeconds(5)) : terms, hold -> {
      var call = new ModelCall(hold, "word".repeat(1000));
      System.out.println("streaming");
      for (int i = 0; i < 200; i++) { call.heard(" key"); Thread.sleep(20); }
      call.used(600, 0, 200);
      return hold;
    });
    Thread.sleep(2000);
    System.out.println("[" + String.join(",", ended.logLines()) + "]");
    drained.countDown();
  }
}
"""
PYTHON = """
import os, sys, time
from tallyhall import Client, ModelCall, Unchecked
client = Client(os.environ["URL"], unchecked=Unchecked({"input_tokens": 9000}, sys.argv[2]))
with client.stream_reservation(sys.argv[1], {"input_tokens": 2000, "output_tokens": 500}, unchecked_after=5 if sys.argv[3] == "spool" else None) as hold:
    call = ModelCall(hold, "word" * 1000)
    print("streaming")
    call.heard(" key" * 200)
    time.sleep(1.5)
    call.used(600, 0, 150)
time.sleep(2)
print("[" + ",".join(hold.log_lines) + "]")
"""
NODE = """
import { Client, ModelCall } from "tallyhall";
const [workspace, spool, kind] = process.argv.slice(2);
const client = new Client(process.env.URL, { unchecked: { atMost: { input_tokens: 9000 }, spool } });
const ended = await client.withStreamReservation(workspace, { input_tokens: 2000, output_tokens: 500 }, kind === "spool" ? { uncheckedAfterMs: 5000 } : {}, async (hold) => {
  const call = new ModelCall(hold, "word".repeat(1000));
  console.log("streaming");
  call.heard(" key".repeat(200));
  await sleep(1500);
  call.used(600, 0, 150);
  return hold;
});
await sleep(2000);
console.log(`[${ended.logLines}]`);
"""
nodes, names = one_node(), ("java", "python", "node")
[model_limits(name) for name in names]
require(tallyhall("backup", SCRATCH / "backup", "--url", URL).returncode == 0, "no backup")
lines = []
for name, start, source in zip(
    names, (java_caller, python_caller, node_caller), (JAVA, PYTHON, NODE), strict=True
):
    caller = start(source, name, SCRATCH / name, "none" if CONTROL else "spool")
    caller.expect("streaming")
    if name == "java":
        caller.process.send_signal(15)
    lines += json.loads(caller.line())


def bills():
    return {name: [figures(name)[it] for it in ("input_tokens", "output_tokens")] for name in names}


before = bills()
(SCRATCH / "work.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
nodes.process[0].kill()
nodes.process[0].wait()
shutil.rmtree(nodes.data(0))
nodes.start(0)
require(eventually(lambda: is_healthy("live"), 60), "no new node")
done = tallyhall(
    "restore", SCRATCH / "backup", "--work", SCRATCH / "work.jsonl", "--single", "--url", URL
)
require(done.returncode == 0, f"the restore did not call itself exact: {done.stderr}")
nodes.wait_ready()
time.sleep(2)
verdict(f"the old cluster billed {before}, and the restored one {bills()}", before != bills())
