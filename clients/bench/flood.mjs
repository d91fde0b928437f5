// Callers that send full batches back to back and ignore every refusal. Run several at once, and
// one with no connections to time a quiet neighbour. Usage: flood.mjs URL SECONDS CONNECTIONS
import { request } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../typescript/dist/index.js";

const WARM_UP_MS = 3_000;
const BATCH = 1_000;
const [url, seconds, connections] = process.argv.slice(2);
const client = new Client(url);
const [hot, quiet] = ["flood", "neighbour"];
for (const workspace of [hot, quiet]) {
  await client.putLimit(workspace, "tokens", { limit: 1e15, period: "lifetime" });
}

const start = performance.now() + WARM_UP_MS;
const end = start + seconds * 1_000;
const counts = { allowed: 0, refused: 0 };
const waits = [];

async function flood() {
  while (performance.now() < end) {
    const prefix = `{"op":"charge","workspace":"${hot}","amounts":{"tokens":1},"key":"${crypto.randomUUID()}`;
    const items = Array.from({ length: BATCH }, (_, index) => `${prefix}${index}"}`);
    const response = await new Promise((resolve, reject) =>
      request(`${url}/v1/batch`, { method: "POST" }, resolve)
        .on("error", reject)
        .end(`{"requests":[${items.join()}]}`),
    );
    const allowed = (await text(response)).split('"allowed"').length - 1;
    if (performance.now() >= start && performance.now() < end) {
      counts.allowed += allowed;
      counts.refused += BATCH - allowed;
    }
  }
}

async function neighbour() {
  await sleep(WARM_UP_MS);
  while (performance.now() < end) {
    const began = performance.now();
    const { allowed } = await client.charge(quiet, { tokens: 1 });
    waits.push(allowed ? performance.now() - began : Number.POSITIVE_INFINITY);
    await sleep(10);
  }
}

if (connections > 0) {
  await Promise.all(Array.from({ length: Number(connections) }, flood));
  const [allowed, refused] = Object.values(counts).map((count) => Math.round(count / seconds));
  console.log(`${connections} connections: ${allowed} allowed/s, ${refused} refused/s`);
} else {
  await neighbour();
  waits.sort((a, b) => a - b);
  const [median, most] = [waits[waits.length >> 1], waits.at(-1)].map(Math.round);
  console.log(`neighbour: p50 ${median} ms, longest ${most} ms`);
}
