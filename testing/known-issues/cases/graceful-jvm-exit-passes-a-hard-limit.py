"""Work that stays within its open hold has room set aside, and never becomes overage (CL17; docs/streams.md).

A hard limit of 20,000 is all held by 20 Java streams of 1,000 each, and the customer's other requests keep being denied.
The JVM gets SIGTERM and drains: every stream runs to its end, and uses 900 of its 1,000. The customer's work must stay
within 20,000. CONTROL=1: no SIGTERM.
"""

import itertools
import threading

from callers_kit import CONTROL, LARGE, figures, java_caller, start_nodes
from harness import call, put, verdict

SOURCE = """
class Main {
  public static void main(String[] a) throws Exception {
    var client = TallyhallClient.connect(System.getenv("SEED"));
    CountDownLatch begun = new CountDownLatch(20), drained = new CountDownLatch(20);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> { try { drained.await(); } catch (InterruptedException e) {} }));
    for (int i = 0; i < 20; i++) {
      long ms = 4000 + 100 * i;
      new Thread(() -> {
        try {
          client.withStreamReservation("acme", Amounts.of(Map.of("input_tokens", 1000L, "output_tokens", 500L)), Duration.ofSeconds(30), hold -> {
            var call = new ModelCall(hold, "word".repeat(1000));
            call.heard(" a few");
            call.heard(" words");
            begun.countDown();
            Thread.sleep(ms);
            call.used(900, 0, 20);
            return null;
          });
        } catch (InterruptedException e) {}
        drained.countDown();
      }).start();
    }
    begun.await();
    System.out.println("streaming");
  }
}
"""
start_nodes(3)
put("acme", 20_000, name="input_tokens")
put("acme", LARGE, name="output_tokens")
caller, keys, stop = java_caller(SOURCE), itertools.count(), threading.Event()
caller.expect("streaming")


def ask():
    while not stop.wait(0.01):
        call(
            "POST",
            "/v1/charge",
            {"workspace": "acme", "key": f"k{next(keys)}", "amounts": {"input_tokens": 500}},
        )


others = [threading.Thread(target=ask) for _ in range(4)]
[it.start() for it in others]
if not CONTROL:
    caller.process.send_signal(15)
caller.wait()
stop.set()
[it.join() for it in others]
used = figures("acme", "used")["input_tokens"]
overage = figures("acme")["input_tokens"] - used
verdict(
    f"on a hard limit of 20000, beside {next(keys)} other requests: used {used}, overage {overage}",
    overage > 0,
)
