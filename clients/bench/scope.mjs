// Callers that each run short scopes. Usage: scope.mjs URLS SECONDS CALLERS
import assert from "node:assert/strict";
import { Client } from "../typescript/dist/index.js";

const [urls, seconds, callers] = process.argv.slice(2);
const [client, workspace, waits] = [new Client(urls.split(",")), crypto.randomUUID(), []];
await client.putLimit(workspace, "tokens", { limit: 1e15, period: "lifetime" });
const [end, cpuBefore] = [performance.now() + seconds * 1000, process.cpuUsage()];

async function caller() {
  for (let began = performance.now(); began < end; began = performance.now()) {
    const work = (hold) => hold.use("tokens", 1);
    await client.withStreamReservation(workspace, { tokens: 100 }, {}, work);
    waits.push(performance.now() - began);
  }
}

await Promise.all(Array.from({ length: Number(callers) }, caller));
const { user, system } = process.cpuUsage(cpuBefore);
assert.equal((await client.usage(workspace)).usage[0].used, waits.length);
const median = waits.sort((a, b) => a - b)[waits.length >> 1];
console.log(
  `TypeScript, ${callers} at once: ${Math.round(waits.length / seconds)} scopes/s,`,
  `p50 ${median.toFixed(2)} ms, ${Math.round((user + system) / waits.length)} us of CPU each`,
);
