"""A JVM's exit bills what its scopes have counted, or logs it (CL15, CL22), and a usage replaces an estimate.

A healthy cluster. A JVM with STREAMS (300) model streams, which end evenly over four seconds, gets SIGTERM, five times
over. Each prompt is estimated at 1,000 tokens, and its usage says 800. A stream that the exit cuts off is billed 1,000,
and one that has had its usage 800. None may be billed nothing. CONTROL=1: the usage says 1,200, above the estimate.
"""

import collections
import hashlib
import os
import time

from callers_kit import CONTROL, figures, java_caller, model_limits, start_nodes
from harness import eventually, require, settle, verdict

STREAMS, USAGE = int(os.environ.get("STREAMS", 300)), 1200 if CONTROL else 800
SOURCE = """
class Main {
  public static void main(String[] a) throws Exception {
    int count = Integer.parseInt(a[1]), usage = Integer.parseInt(a[2]);
    var client = TallyhallClient.connect(System.getenv("SEED"));
    var amounts = Amounts.of(Map.of("input_tokens", 2000L, "output_tokens", 500L));
    var begun = new CountDownLatch(count);
    for (int i = 0; i < count; i++) {
      String key = "k" + i;
      long ms = 1000 + 4000L * i / count;
      new Thread(() -> {
        try {
          client.withStreamReservation(ScopeTerms.of(a[0], amounts).withKey(key).withTtl(Duration.ofSeconds(6)), hold -> {
            var call = new ModelCall(hold, "word".repeat(1000));
            call.heard(" a few");
            call.heard(" words");
            begun.countDown();
            begun.await();
            Thread.sleep(ms);
            call.used(usage, 0, 20);
            System.out.println(key);
            return null;
          });
        } catch (InterruptedException e) {}
      }).start();
    }
    begun.await();
    System.out.println("streaming");
  }
}
"""


def billed(workspace, key):
    keys = key, "record:" + hashlib.sha256(key.encode()).hexdigest()
    found = [settle("POST", "/v1/lookup", {"workspace": workspace, "key": it}) for it in keys]
    return sum(it.get("billed", {}).get("input_tokens", 0) for it in found), found[0].get("hold")


start_nodes(int(os.environ.get("NODES", 1)))
runs, tally = {}, collections.Counter()
for run in range(5):
    model_limits(workspace := f"run{run}")
    runs[workspace] = caller = java_caller(SOURCE, workspace, STREAMS, USAGE)
    caller.expect("streaming")
    time.sleep(0.5)
    caller.process.terminate()
    caller.wait()
lost = []
for workspace, caller in runs.items():
    require(
        eventually(lambda: not any(figures(workspace, "held").values()), 30),
        "the holds did not end",
    )
    had_usage, log = set(iter(caller.lines.get, None)), caller.log()
    for key in (f"k{i}" for i in range(STREAMS)):
        tokens, hold = billed(workspace, key)
        tally["usage given" if key in had_usage else "cut off", tokens, hold] += 1
        if not tokens and f"={key}," not in log:
            lost.append(f"{workspace}/{key}")
    if log:
        print(workspace, "logged:", log[:300])
for kind, count in sorted(tally.items(), key=str):
    print(count, "streams:", kind)
verdict(f"{len(lost)} streams were neither billed nor logged: {lost[:8]}", bool(lost))
