"""A model's call is billed its usage, and no more.

A JVM gets SIGTERM under a stream, which reports its estimate of 1,000 input tokens, and an exit hook
lets the stream go on. The usage says 800, and the JVM halts while the scope waits for a tool.
CONTROL=1: the scope ends first.
"""

from callers_kit import CONTROL, figures, java_caller, model_limits, start_nodes
from harness import eventually, require, settle, verdict

SOURCE = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var drained = new Semaphore(0);
    Runtime.getRuntime().addShutdownHook(new Thread(drained::acquireUninterruptibly));
    var amounts = Amounts.of(Map.of("input_tokens", 1000L, "output_tokens", 500L));
    var reserve = Request.Decide.reserve("acme", "job", amounts, 3000);
    TallyhallClient.connect(System.getenv("SEED")).withReservation(reserve, hold -> {
      var call = new ModelCall(hold, "word".repeat(1000));
      System.out.println("streaming");
      new Scanner(System.in).nextLine();
      call.used(800, 0, 20);
      Thread.sleep(3000);
      if (arguments[0].equals("halts")) {
        drained.release();
        Thread.sleep(60000);
      }
      return null;
    });
    drained.release();
  }
}"""


def reported():
    found = settle("POST", "/v1/lookup", {"workspace": "acme", "key": "job"})
    return found.get("reported", {}).get("input_tokens")


start_nodes()
model_limits("acme")
caller = java_caller(SOURCE, "ends" if CONTROL else "halts")
caller.expect("streaming")
caller.process.terminate()
eventually(reported, 10)
caller.tell()
caller.wait()
require(eventually(lambda: not any(figures("acme", "held").values()), 20), "the hold did not end")
billed = figures("acme")["input_tokens"]
verdict(f"billed {billed} input tokens for a usage of 800", billed != 800)
