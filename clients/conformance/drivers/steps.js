// Takes the tables' steps with the TypeScript client.
import { appendFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, RefusedError } from "tallyhall";

const FAILURE = new Error("the work failed");
const [clients, scopes] = [new Map(), new Map()];

function resultOf(error) {
  if (error instanceof RangeError || error instanceof TypeError) {
    return "error";
  }
  if (error instanceof RefusedError || error === FAILURE) {
    return error.answer?.status ?? "ok";
  }
  throw error;
}

function connect({ at_most: atMost, folder, file, timeout_ms: timeoutMs }) {
  const spool = folder ?? ((bill) => appendFileSync(file, `${bill}\n`));
  return new Client(process.env.NODES.split(","), {
    token: process.env.TOKEN,
    timeoutMs,
    unchecked: atMost && { atMost, spool },
  });
}

function open(client, fields) {
  const { workspace, amounts, key, subject, labels, after_ms: uncheckedAfterMs } = fields;
  const options = { key, subject, labels, uncheckedAfterMs };
  const method = fields.plain ? "withReservation" : "withStreamReservation";
  return new Promise((opened) => {
    const work = (hold) =>
      new Promise((end, fail) => {
        scopes.set(fields.scope, { hold, end, fail, ended });
        opened({ result: hold.unchecked ? "unchecked" : "checked", key: hold.key });
      });
    const ended = client[method](workspace, amounts, options, work);
    ended.catch((error) => opened({ result: resultOf(error) }));
  });
}

async function take(fields) {
  const { workspace, amounts, subject } = fields;
  const [client, scope] = [clients.get(fields.client), scopes.get(fields.scope)];
  const steps = {
    client: () => void clients.set(fields.client, connect(fields)),
    open: () => open(client, fields),
    use: () => Object.entries(amounts).forEach((each) => void scope.hold.use(...each)),
    end: () => scope.end() ?? scope.ended,
    fail: () => scope.fail(FAILURE) ?? scope.ended,
    charge: async () => (await client.charge(workspace, amounts, { subject })).status,
    suspend: async () => (await client.putWorkspace(workspace, { suspended: true })).status,
    settle: async () => (await client.settle(fields.bill)).status,
  };
  return (await steps[fields.step]()) ?? "ok";
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await take(JSON.parse(line)).catch(resultOf)));
}
