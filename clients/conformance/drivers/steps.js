// Takes the tables' steps with the TypeScript client.
import { appendFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { context, SpanKind, SpanStatusCode } from "@opentelemetry/api";
import { AsyncLocalStorageContextManager } from "@opentelemetry/context-async-hooks";
import { BasicTracerProvider } from "@opentelemetry/sdk-trace-base";
import { Client, ModelCall, meterAiSdk, meterOpenAi, PriceList, RefusedError } from "tallyhall";

const FAILURE = new Error("the work failed");
const [clients, scopes, streams] = [new Map(), new Map(), new Map()];

const spans = [];
const spanProcessors = [{ onStart() {}, onEnd: (span) => spans.push(span) }];
const tracer = new BasicTracerProvider({ spanProcessors }).getTracer("test");
context.setGlobalContextManager(new AsyncLocalStorageContextManager().enable());

async function trace(client, { workspace, amounts, work, callers }) {
  const awaitReport = async (hold) => {
    hold.use("tokens", 1);
    while (hold.logLines.every((line) => line.includes('"answered"'))) {
      await sleep(50);
    }
  };
  const works = {
    scope: (key) => client.withStreamReservation(workspace, amounts, { key }, awaitReport),
    usage: () => client.usage(workspace),
  };
  const call = works[work] ?? ((key) => client.charge(workspace, amounts, { key }));
  const keys = Array.from({ length: callers }, (_, index) => `caller ${index}`);
  await Promise.all(
    keys.map((key) => tracer.startActiveSpan(key, (span) => call(key).then(() => span.end()))),
  );
  return spans.splice(0).map((span) => ({
    id: span.spanContext().spanId,
    parent: span.parentSpanContext?.spanId,
    name: span.name,
    attributes: span.attributes,
    is_client: span.kind === SpanKind.CLIENT,
    failed: span.status.code === SpanStatusCode.ERROR,
  }));
}

function resultOf(error) {
  if (error instanceof RangeError || error instanceof TypeError) {
    return "error";
  }
  if (error instanceof RefusedError || error === FAILURE) {
    return error.answer?.status ?? "ok";
  }
  throw error;
}

function connect({ at_most: atMost, folder, file, traced, timeout_ms: timeoutMs }) {
  const spool = folder ?? ((bill) => appendFileSync(file, `${bill}\n`));
  return new Client(process.env.NODES.split(","), {
    token: process.env.TOKEN,
    timeoutMs,
    unchecked: atMost && { atMost, spool },
    tracer: traced && tracer,
  });
}

async function chat(hold, { sdk, url: baseURL, model, prompt }) {
  const messages = [{ role: "user", content: prompt }];
  if (sdk === "openai") {
    const { OpenAI } = await import("openai");
    const { chat, responses } = new OpenAI({ baseURL, apiKey: "none" });
    const options = { stream: true, stream_options: { include_usage: true } };
    const reply =
      model === "responses"
        ? responses.create({ model, input: messages, stream: true })
        : chat.completions.create({ model, messages, ...options });
    return meterOpenAi(hold, await reply, messages);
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
  const options = {
    key,
    subject,
    labels,
    uncheckedAfterMs,
    growBy: fields.grow_by,
    ttlMs: fields.ttl_ms,
  };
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
    trace: () => trace(client, fields),
    estimate: () => scope.hold.estimate(amounts),
    set: () => scope.hold.set(amounts),
    chat: async () => void streams.set(fields.stream, (await chat(scope.hold, fields)).getReader()),
    read: () => read(streams.get(fields.stream), fields.count),
    hang_up: () => streams.get(fields.stream).cancel(),
    call: () => void Object.assign(scope, { call: new ModelCall(scope.hold, fields.prompt) }),
    heard: () => scope.call.heard(fields.text),
    used: () => scope.call.used(...fields.usage),
    lines: () => scope.hold.logLines,
    close: () =>
      client.close().then(
        () => [],
        (error) => error.bills.map((it) => it.workspace),
      ),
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
