"""After a restore, a cluster that was left behind cannot decide a client's keys again (API31, CL11).

A cluster of one is restored at its old address, while a Java client keeps calling. The client
charges a key there. The new node then stops, and the old folder is started at that address by
mistake. The client resends the key. CONTROL=1: the client's first call comes after the restore.
"""

import time

from callers_kit import CONTROL, java_caller, start_nodes
from harness import SCRATCH, URL, end, eventually, is_healthy, put, require, tallyhall, verdict

SOURCE = """
class Main {
  public static void main(String[] arguments) throws Exception {
    var client = new TallyhallClient(ClientSettings.of(List.of(System.getenv("SEED"))).withTimeout(Duration.ofSeconds(5)));
    var traffic = new Thread(() -> {
      for (;; java.util.concurrent.locks.LockSupport.parkNanos(20_000_000)) client.decideAsync(Request.Decide.lookup("acme", "any"));
    });
    if (arguments[0].equals("early")) traffic.start();
    System.out.println("ready");
    for (var in = new Scanner(System.in); in.hasNext(); ) {
      Answer answer = client.charge("acme", in.next(), Amounts.of("t", 70)).answer();
      System.out.println(answer instanceof Answer.Allowed it && it.replayed() ? "replayed" : answer.status().name().toLowerCase());
    }
  }
}"""


def run(*words):
    done = tallyhall(*words, "--url", URL)
    require(done.returncode == 0, f"{words[0]} failed: {done.stdout[-500:]} {done.stderr[-500:]}")


nodes = start_nodes()
put("acme", 1000)
run("backup", SCRATCH / "backup")
nodes.stop(0)
nodes.data(0).rename(SCRATCH / "old")
nodes.found_a_cluster = False
nodes.start(0)
require(eventually(lambda: is_healthy("live"), 60), "the new node did not start")
caller = java_caller(SOURCE, "late" if CONTROL else "early")
caller.expect("ready")
run("restore", SCRATCH / "backup", "--single")
nodes.wait_ready()
time.sleep(1)
caller.tell("job")
caller.expect("allowed")
end(nodes.process[0])
nodes.data(0).rename(SCRATCH / "new")
(SCRATCH / "old").rename(nodes.data(0))
nodes.start(0)
nodes.wait_ready()
caller.tell("job")
again = caller.line()
verdict(
    f"the key was allowed by the new cluster, and its resend to the old one got {again}",
    again == "allowed",
)
