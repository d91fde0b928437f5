// Makes the scenarios' calls through the TypeScript client.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, RefusedError } from "tallyhall";

const FAILURE = new Error("the work failed");

async function scope(client, { workspace, amounts, key, ttl_ms: ttlMs, steps }) {
  let ran = false;
  try {
    await client.withReservation(workspace, amounts, { key, ttlMs }, async (hold) => {
      ran = true;
      const actions = {
        use: () => hold.use("tokens", 1),
        extend: () => hold.extend(90_000),
        sleep: () => sleep(1_000),
        fail: () => Promise.reject(FAILURE),
      };
      for (const step of steps) {
        await actions[step]();
      }
    });
    return { status: "returned", ran };
  } catch (error) {
    if (error !== FAILURE && !(error instanceof RefusedError)) {
      throw error;
    }
    return { status: error.answer?.status ?? "failed", ran };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const fields = JSON.parse(line);
  const { workspace, amounts, key, name, ttl_ms: ttlMs } = fields;
  const client = new Client(process.env.NODES.split(","), {
    token: fields.token,
    timeoutMs: fields.timeout_ms,
  });
  const options = { key, finishOnly: fields.finish_only, includeUsage: fields.include_usage };
  const calls = {
    charge: () => client.charge(workspace, amounts, options),
    reserve: () => client.reserve(workspace, amounts, { ...options, ttlMs }),
    commit: () => client.commit(workspace, key, amounts),
    release: () => client.release(workspace, key),
    extend: () => client.extend(workspace, key, ttlMs),
    check: () => client.check(workspace, amounts),
    lookup: () => client.lookup(workspace, key),
    usage: () => client.usage(workspace),
    put_limit: () => client.putLimit(workspace, name, { limit: fields.limit, period: "lifetime" }),
    grant: () => client.grant(workspace, name, fields.amount, key),
    scope: () => scope(client, fields),
  };
  console.log(JSON.stringify(await calls[fields.call]()));
}
