// Takes the tables' steps with the TypeScript client.
import { appendFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, meterAiSdk, meterOpenAi, PriceList, RefusedError } from "tallyhall";

const FAILURE = new Error("the work failed");
const [clients, scopes, streams] = [new Map(), new Map(), new Map()];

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

async function chat(hold, { sdk, url: baseURL, model, prompt }) {
  const messages = [{ role: "user", content: prompt }];
  if (sdk === "openai") {
    const { OpenAI } = await import("openai");
    const { completions } = new OpenAI({ baseURL, apiKey: "none" }).chat;
    const options = { stream: true, stream_options: { include_usage: true } };
    return meterOpenAi(hold, await completions.create({ model, messages, ...options }), messages);
  }
  const { streamText, wrapLanguageModel } = await import("ai");
  const { createOpenAICompatible } = await import("@ai-sdk/openai-compatible");
  const provider = createOpenAICompatible({ name: "mock", baseURL, includeUsage: true });
  const metered = wrapLanguageModel({ model: provider(model), middleware: meterAiSdk(hold) });
  return hold.until(streamText({ model: metered, messages }).textStream);
}

async function read(reader, count) {
  try {
    for (let index = 0; index < count; index++) {
      if ((await reader.read()).done) {
        return "ended";
      }
    }
  } catch (error) {
    return error instanceof RefusedError ? "stopped" : "failed";
  }
}

async function open(client, fields) {
  const { workspace, amounts, key, subject, labels, after_ms: uncheckedAfterMs } = fields;
  const options = { key, subject, labels, uncheckedAfterMs, growBy: fields.grow_by };
  if (fields.model) {
    options.prices = new PriceList("money", "v1", { large: fields.per_million }).of(fields.model);
  }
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
    open: () => open(client, fields).catch((error) => ({ result: resultOf(error) })),
    use: () => Object.entries(amounts).forEach((each) => void scope.hold.use(...each)),
    estimate: () => scope.hold.estimate(amounts),
    set: () => scope.hold.set(amounts),
    chat: async () => void streams.set(fields.stream, (await chat(scope.hold, fields)).getReader()),
    read: () => read(streams.get(fields.stream), fields.count),
    hang_up: () => streams.get(fields.stream).cancel(),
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
