// Charges and streams until its input ends, and prints each piece of work that must be billed.
import { setTimeout as sleep } from "node:timers/promises";
import { Client, RefusedError } from "tallyhall";

const [nodes, workspace] = process.argv.slice(2);
const client = new Client(nodes.split(","));

async function charge(key) {
  const { status } = await client.charge(workspace, { calls: 1 }, { key });
  return ["moving", "busy", "unknown"].includes(status) ? sleep(100, key).then(charge) : status;
}

async function stream(hold) {
  for (let token = 0; token < 5; token++) {
    hold.use("tokens", 1);
    console.log("token", hold.key);
    await sleep(100);
  }
}

process.stdin.resume();
for (let turn = 0; !process.stdin.readableEnded; turn++) {
  const limit = { limit: 1e9, period: "lifetime" };
  console.log("put", (await client.putLimit(workspace, "tokens", limit)).status);
  console.log("read", (await client.usage(workspace)).status);
  console.log("charge", await charge(`call ${turn}`));
  try {
    await client.withStreamReservation(workspace, { tokens: 3 }, { ttlMs: 1_000 }, stream);
    console.log("scope ok");
  } catch (error) {
    if (!(error instanceof RefusedError)) {
      throw error;
    }
    console.log("scope", error.answer.status);
  }
}
await client.close();
