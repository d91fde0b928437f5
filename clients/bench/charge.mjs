// Callers that each charge in a loop. Usage: charge.mjs URLS SECONDS CALLERS
import assert from "node:assert/strict";
import { Client } from "../typescript/dist/index.js";

const WARM_UP_MS = 2_000;
const [urls, seconds, callers] = process.argv.slice(2);
const client = new Client(urls.split(","));
const workspace = crypto.randomUUID();
const limit = await client.putLimit(workspace, "tokens", { limit: 1e15, period: "lifetime" });
assert.equal(limit.status, "ok");

const start = performance.now() + WARM_UP_MS;
const end = start + seconds * 1_000;
const waits = [];
let allowed = 0;
let cpuBefore;
setTimeout(() => {
  cpuBefore = process.cpuUsage();
}, WARM_UP_MS);

async function caller() {
  for (let began = performance.now(); began < end; ) {
    const answer = await client.charge(workspace, { tokens: 1 });
    assert.equal(answer.status, "allowed", answer.message);
    allowed++;
    const now = performance.now();
    if (now >= start && now < end) {
      waits.push(now - began);
    }
    began = now;
  }
}

await Promise.all(Array.from({ length: Number(callers) }, caller));
const { user, system } = process.cpuUsage(cpuBefore);
assert.equal((await client.usage(workspace)).usage[0].used, allowed);

const sorted = Float64Array.from(waits).sort();
const ms = (share) => sorted[Math.floor(sorted.length * share)].toFixed(2);
const rate = Math.round(sorted.length / seconds);
console.log(
  `Node.js, ${callers} at once: ${rate} decisions/s, p50 ${ms(0.5)} ms, p99 ${ms(0.99)} ms,`,
  `${Math.round((user + system) / sorted.length)} us of CPU each`,
);
