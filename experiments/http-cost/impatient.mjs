// Reserves and commits with a timeout of 100 ms, each repeated under its key until it is decided.
// Usage: impatient.mjs CLIENT_INDEX_JS URLS SECONDS CALLS_A_SECOND. It checks the closing usage.
import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { setTimeout as sleep } from "node:timers/promises";

const [module, urls, seconds, rate] = process.argv.slice(2);
const { Client } = await import(module);
const patient = new Client(urls.split(","));
const client = new Client(urls.split(","), { timeoutMs: 100 });
const workspace = crypto.randomUUID();
await patient.putLimit(workspace, "tokens", { limit: 1e15, period: "lifetime" });

let [connections, tries, used] = [0, 0, 0];
subscribe("net.client.socket", () => connections++);
const waits = [];

async function insist(call) {
  for (let pauseMs = 10; ; pauseMs = Math.min(2 * pauseMs, 1_000)) {
    tries++;
    const answer = await call();
    if (!["busy", "moving", "unknown"].includes(answer.status)) {
      return answer;
    }
    await sleep(Math.random() * pauseMs);
  }
}

async function work() {
  const [key, began] = [crypto.randomUUID(), performance.now()];
  const held = await insist(() => client.reserve(workspace, { tokens: 1 }, { key }));
  waits.push(performance.now() - began);
  if (held.allowed) {
    assert.equal((await insist(() => client.commit(workspace, key))).status, "committed");
    used++;
  }
}

const calls = [];
for (const start = performance.now(); calls.length < seconds * rate; await sleep(2)) {
  while (calls.length < ((performance.now() - start) * rate) / 1_000) {
    calls.push(work());
  }
}
await Promise.all(calls);
assert.equal((await patient.usage(workspace)).usage[0].used, used);
const sorted = Float64Array.from(waits).sort();
const ms = (share) => Math.round(sorted[Math.floor(sorted.length * share)]);
console.log({ calls: calls.length, used, tries, connections, p50: ms(0.5), p99: ms(0.99) });
