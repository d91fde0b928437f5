// Makes the call on each line of its input through the TypeScript client, and prints the answer.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, PriceList, RefusedError } from "tallyhall";

const [urls, spool, cap] = process.argv.slice(2);

function decide(client, call) {
  const { op, workspace, key, amounts, subject, ttl_ms: ttlMs, finish_only: finishOnly } = call;
  const dated = { firstSentAt: new Date(call.first_sent_at) };
  const admitting = { ...dated, key, subject, finishOnly };
  return {
    charge: () => client.charge(workspace, amounts, admitting),
    reserve: () => client.reserve(workspace, amounts, { ...admitting, ttlMs }),
    commit: () => client.commit(workspace, key, amounts, dated),
    release: () => client.release(workspace, key, dated),
    extend: () => client.extend(workspace, key, ttlMs, dated),
  }[op]();
}

async function scope(client, call) {
  const out = { status: "ok", done: 0 };
  const step = { tokens: call.step };
  const options = {
    ttlMs: call.ttl_ms,
    uncheckedAfterMs: call.wait_ms,
    prices: new PriceList("money", "1", { model: { tokens: call.price } }).of("model"),
    growBy: step,
  };
  try {
    await client.withStreamReservation(call.workspace, step, options, async (hold) => {
      Object.assign(out, { key: hold.key, unchecked: hold.unchecked });
      for (const chunk of call.chunks) {
        out.done += chunk;
        hold.use("tokens", chunk);
        await sleep(call.pause_ms);
      }
    });
  } catch (error) {
    if (!(error instanceof RefusedError)) {
      throw error;
    }
    out.status = error.answer.status;
  }
  return out;
}

const clients = new Map();
for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  const timeoutMs = call.timeout_ms;
  if (!clients.has(timeoutMs)) {
    const unchecked = timeoutMs < 1000 ? undefined : { atMost: { tokens: Number(cap) }, spool };
    clients.set(timeoutMs, new Client(urls.split(","), { timeoutMs, unchecked }));
  }
  (call.op === "scope" ? scope : decide)(clients.get(timeoutMs), call)
    .catch((error) => ({ status: "threw", message: String(error) }))
    .then((out) => console.log(JSON.stringify({ ...out, id: call.id })));
}
await Promise.all([...clients.values()].map((client) => client.close()));
