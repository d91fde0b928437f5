"""A scope of 0.6.0's clients must still be billed by an upgraded cluster, if its expired hold was released.

Work that outlasts its hold is billed, and work whose hold was released is recorded. A caller
is paused until its hold expires, and a supervisor releases the key. The final report now gets `conflict`
with `hold: expired`, which no node of 0.6.0 gave. Those clients record only after `hold: released`, so
they give the bill up. Nodes of 0.6.0 bill all of it.
CONTROL=1 releases the hold before it expires.
"""

import os
import signal
import subprocess

from clients_kit import CONTROL, billed, start
from harness import Nodes, eventually, put, require, settle, verdict
from upgrade_kit import OLD

SOURCES = {
    "python": """
import os
from tallyhall import Client
with Client(os.environ["URL"]).stream_reservation("python", {"t": 1000}, key="job", ttl=3) as hold:
    input("open\\n")
    hold.use("t", 600)
""",
    "typescript": """
import { Client } from "tallyhall";
import { once } from "node:events";
await new Client(process.env.URL).withReservation("typescript", { t: 1000 }, { key: "job", ttlMs: 3000 }, async (hold) => {
  console.log("open");
  await once(process.stdin, "data");
  hold.use("t", 600);
});
""",
    "java": """
import io.tallyhall.api.*;
import io.tallyhall.client.*;
class Main {
  public static void main(String[] words) throws Exception {
    var reserve = Request.Decide.reserve("java", "job", Amounts.of("t", 1000), 3_000);
    TallyhallClient.connect(System.getenv("SEED")).withStreamReservation(reserve, hold -> {
      System.out.println("open");
      System.in.read();
      hold.use("t", 600);
      return hold;
    });
  }
}
""",
}

Nodes().start_all()
os.chdir(OLD.parent)
bills = {}
for name, source in SOURCES.items():
    put(name, 10**6)
    job = {"workspace": name, "key": "job"}
    caller = start(name, source, stderr=subprocess.PIPE)
    require(caller.stdout.readline() == "open\n", f"the scope in {name} did not open")
    caller.send_signal(signal.SIGSTOP)
    require(
        CONTROL or eventually(lambda: settle("POST", "/v1/lookup", job)["hold"] == "expired", 10),
        "no expiry",
    )
    require(settle("POST", "/v1/release", job)["status"] == "released", "the release failed")
    caller.send_signal(signal.SIGCONT)
    print(name, caller.communicate("\n", timeout=60)[1][:200])
    bills[name] = billed(name)
verdict(f"billed, of 600 each: {bills}", set(bills.values()) != {600})
