"""If the proxy stops waiting, the node refunds whatever it charged (GW4).

A gRPC caller does what the shipped envoy.yaml does: it gives each ShouldRateLimit 3 s, says so in
grpc-timeout, and then cancels it. Its node is paused for 4 s, ten times. No node dies and no packet
is lost, and each cancellation is in the node's socket a second before it wakes. At the end, the work that
is billed and not refunded must equal the calls that got OK. With CONTROL=1 the pauses last 1 s.
"""

import json
import signal
import subprocess
import time

from connectors_kit import CONTROL, GRPC, rate_limit_request, secured
from harness import SCRATCH, program, require, spawn, verdict

CALLER = """
import http2 from "node:http2";
import fs from "node:fs";
const [port, ca, token, hex] = process.argv.slice(2);
const message = Buffer.from(hex, "hex");
const frame = Buffer.concat([Buffer.from([0, 0, 0, 0, message.length]), message]);
const link = http2.connect(`https://127.0.0.1:${port}`, { ca: fs.readFileSync(ca) });
const seen = {};
let goesOn = true;
process.stdin.on("data", () => (goesOn = false));
const ask = () => new Promise((done) => {
  const cancel = new AbortController();
  const call = link.request({
    ":method": "POST", ":path": "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit",
    "content-type": "application/grpc", te: "trailers", "grpc-timeout": "3000m", authorization: `Bearer ${token}`,
  }, { signal: cancel.signal });
  const timer = setTimeout(() => (done("gave up"), cancel.abort()), 3000);
  call.on("data", (data) => done(data[5] === 8 && data[6] === 1 ? "OK" : "over"));
  call.on("error", () => {}).on("close", () => (clearTimeout(timer), done("error")));
  call.end(frame);
});
await Promise.all(Array.from({ length: 50 }, async () => {
  while (goesOn) {
    const how = await ask();
    seen[how] = (seen[how] ?? 0) + 1;
    if (how !== "OK") await new Promise((go) => setTimeout(go, 50));
  }
}));
console.log(JSON.stringify(seen));
process.exit();
"""

cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 10**12)
(SCRATCH / "caller.mjs").write_text(CALLER)
message = rate_limit_request({"meter": "requests"}, {"workspace": "acme"})
leader = api.must("GET", "/v1/admin/ranges?workspace=acme")["ranges"][0]["leader"]
node = next(i for i, each in enumerate(cluster.nodes) if each["name"] != leader)
words = [SCRATCH / "caller.mjs", GRPC + node, api.ca, api.token("proxy", "decide"), message.hex()]
caller = spawn(
    [program("node", "Node.js"), *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
for _ in range(10):
    time.sleep(3)
    cluster.signal(signal.SIGSTOP, node)
    time.sleep(1 if CONTROL else 4)
    cluster.signal(signal.SIGCONT, node)
time.sleep(3)
seen = json.loads(caller.communicate(b"stop\n", 30)[0])
require(seen.get("OK"), f"no call was allowed: {seen}")
time.sleep(10)
row = api.usage("acme")["requests"]
billed = row["used"] - row.get("refunded", 0)
logged = sum("Gave up a gateway" in line for i in range(3) for line in cluster.log(i))
print(
    f"the caller saw {seen}; used {row['used']}, refunded {row.get('refunded', 0)}, logged as given up {logged}"
)
verdict(
    f"{billed - seen['OK']} requests are billed that the proxy had turned away",
    billed != seen["OK"],
)
