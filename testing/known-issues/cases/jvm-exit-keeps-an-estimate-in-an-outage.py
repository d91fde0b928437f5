"""A model's call is billed its usage, and no more.

A JVM gets SIGTERM under a stream, which reports its estimate of 1,000 input tokens, and an exit hook
lets the stream go on. The node is then paused for longer than the hold lasts, and the usage says 800.
CONTROL=1: the node is not paused.
"""

import time

from callers_kit import CONTROL, figures, freeze, java_caller, model_limits, start_nodes, wake
from harness import eventually, require, settle, verdict

SOURCE = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var served = new Semaphore(0);
    Runtime.getRuntime().addShutdownHook(new Thread(served::acquireUninterruptibly));
    var amounts = Amounts.of(Map.of("input_tokens", 1000L, "output_tokens", 500L));
    var reserve = Request.Decide.reserve("acme", "job", amounts, 3000);
    TallyhallClient.connect(System.getenv("SEED")).withReservation(reserve, hold -> {
      var call = new ModelCall(hold, "word".repeat(1000));
      System.out.println("streaming");
      new Scanner(System.in).nextLine();
      call.used(800, 0, 20);
      return null;
    });
    served.release();
  }
}"""


def reported():
    found = settle("POST", "/v1/lookup", {"workspace": "acme", "key": "job"})
    return found.get("reported", {}).get("input_tokens")


nodes = start_nodes()
model_limits("acme")
caller = java_caller(SOURCE)
caller.expect("streaming")
caller.process.terminate()
eventually(reported, 10)
if not CONTROL:
    freeze(nodes)
    time.sleep(12)
    wake(nodes)
    time.sleep(3)
caller.tell()
caller.wait()
require(eventually(lambda: not any(figures("acme", "held").values()), 20), "the hold did not end")
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
