"""After `process.exit()` the TypeScript client can only log its bills, and it logs every bill that
it gives up on (CL20, CL22 and their stated exception).

The cluster is healthy. The spool is an async function that writes to a queue, as the README advises.
An admitted stream has an estimate of 3,210 tokens when the process calls `process.exit()`.
CONTROL=1: the scope is not told to run unchecked, so it has no spool.
"""

import socket
import threading

from callers_kit import figures, node_caller, start_nodes
from harness import SPARE_PORT, eventually, put, require, verdict

SOURCE = """
import { createConnection } from "node:net";
import { Client } from "tallyhall";

const spool = (bill) => new Promise((done, fail) => {
  const queue = createConnection(Number(process.argv[2]), "127.0.0.1", () => queue.end(`${bill}\\n`, done)).on("error", fail);
});
const client = new Client(process.env.URL, { unchecked: { atMost: { t: 10_000 }, spool } });
const options = { ttlMs: 3000, ...(process.env.CONTROL === "1" ? {} : { uncheckedAfterMs: 2000 }) };
await client.withStreamReservation("acme", { t: 4000 }, options, async (hold) => {
  hold.estimate({ t: 3210 });
  console.log(hold.unchecked ? "unchecked" : "checked");
  await sleep(2000);
  process.exit();
});
"""

start_nodes()
put("acme", 10**6)
queue, queued = socket.create_server(("127.0.0.1", SPARE_PORT)), []


def serve():
    while True:
        queued.extend(queue.accept()[0].makefile())


threading.Thread(target=serve, daemon=True).start()
caller = node_caller(SOURCE, SPARE_PORT)
caller.expect("checked")
caller.wait()
require(eventually(lambda: figures("acme", "held")["t"] == 0, 20), "the hold did not end")
print("its whole log:", repr(caller.log()))
places = {
    "billed": figures("acme")["t"] == 3210,
    "queued": "3210" in "".join(queued),
    "logged": "3210" in caller.log(),
}
verdict(f"the stream's 3210 tokens are {places}", not any(places.values()))
