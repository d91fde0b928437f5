import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ModelCall, meterAiSdk, meterOpenAi } from "tallyhall";
import { promptText, replyText, utf8Length } from "../dist/model-text.js";
import { ALLOWED, agree, BUSY, REPORTED, scripted, scriptedWith, until } from "./script.js";

const TOKENS = { input_tokens: 9, output_tokens: 9 };
const WITH_CACHE = { ...TOKENS, cached_tokens: 0 };
const TEXTS = JSON.parse(readFileSync(new URL("../../conformance/texts.json", import.meta.url)));

async function billOf(work, options = {}, answer = agree) {
  const { client, sent } = scripted(60_000, ALLOWED, answer);
  await client.withStreamReservation("w", TOKENS, options, work);
  return Object.values(sent.findLast(({ body }) => body.final).body.amounts);
}

for (const { case: name, prompt, reply, bytes } of TEXTS) {
  test(`each text counts once: ${name}`, () => {
    assert.equal(utf8Length([...promptText(prompt), ...replyText(reply)]), bytes);
  });
}

test("an unknown shape is refused", async () => {
  const chunk = { type: "content_block_delta", delta: { text: "word" } };
  await billOf((hold) => assert.throws(() => new ModelCall(hold).openai(chunk), TypeError));
});

test("a hang-up before the headers pays for its prompt, and a call that fails does not", async () => {
  const step = (isAborted) => (hold) => {
    const user = new AbortController();
    const params = { prompt: "word", tools: [{ name: "read" }], abortSignal: user.signal };
    const doStream = () => Promise.reject(new Error(isAborted && user.abort()));
    return assert.rejects(meterAiSdk(hold).wrapStream({ params, doStream }));
  };
  assert.deepEqual(await billOf(step(true)), [2, 0]);
  assert.deepEqual(await billOf(step(false)), [0, 0]);
});

/** As the `openai` package's helpers do, it has these events before its reader gets a chunk. */
async function readHelper(hold, events) {
  const chunks = events.filter(([name]) => name === "chunk").map(([, chunk]) => chunk);
  const helper = Object.assign(new EventEmitter(), {
    controller: new AbortController(),
    messages: [{ content: "word" }],
    [Symbol.asyncIterator]: () => ReadableStream.from(chunks).values(),
  });
  const reply = meterOpenAi(hold, helper, "word");
  for (const [name, it] of events) {
    name === "message" ? helper.messages.push(it) : helper.emit(name, it);
  }
  await reply.pipeTo(new WritableStream());
}

const usageChunk = (prompt_tokens, completion_tokens, id) => [
  "chunk",
  { id, choices: [], usage: { prompt_tokens, completion_tokens } },
];
const FIRST_CALL = [["connect"], usageChunk(100, 20)];
const HELPERS = {
  "the model turns it away": [[["error", { status: 400 }]], [0, 0]],
  "the model is down": [[["error", new Error("refused")]], [0, 0]],
  "it breaks after the model took it": [
    [["connect"], ["error", new Error("reset")]],
    [1, 0],
  ],
  "it makes two calls": [
    [...FIRST_CALL, ["connect"], usageChunk(130, 5)],
    [230, 25],
  ],
  "its second call is turned away": [
    [...FIRST_CALL, ["error", { status: 400 }]],
    [100, 20],
  ],
  "its second call has no usage": [
    [...FIRST_CALL, ["message", { content: "sunshine" }], ["connect"]],
    [103, 20],
  ],
  "the ids of one call change": [
    [...FIRST_CALL, usageChunk(100, 21, "other")],
    [100, 21],
  ],
};

for (const [name, [events, bill]] of Object.entries(HELPERS)) {
  test(`a helper's stream is billed its calls if ${name}`, async () => {
    assert.deepEqual(await billOf((hold) => readHelper(hold, events)), bill);
  });
}

test("a usage's input is exact unless a part of it may yet turn out cached", async () => {
  const running = { choices: [{ delta: { content: "word" } }], usage: { prompt_tokens: 7 } };
  const embedding = { object: "list", data: [], usage: { prompt_tokens: 7 } };
  const cases = [
    [TOKENS, running, 7],
    [WITH_CACHE, running, 0],
    [WITH_CACHE, embedding, 7],
  ];
  for (const [amounts, reply, exact] of cases) {
    await scripted(60_000, ALLOWED, agree).client.withStreamReservation(
      "w",
      amounts,
      {},
      (hold) => {
        new ModelCall(hold, "word").openai(reply);
        assert.equal(hold.totals.input_tokens, exact);
      },
    );
  }
});

test("a take-back with no answer is logged as a release and a commit", async () => {
  let isAway = true;
  const answer = (body) => (isAway && !body.amounts && !body.ttl_ms ? BUSY : agree(body));
  const unchecked = { atMost: TOKENS, spool: () => {} };
  const { client, sent } = scriptedWith({ unchecked }, 60_000, ALLOWED, answer);
  const options = { uncheckedAfterMs: 60_000 };
  const ended = await client.withStreamReservation("w", TOKENS, options, async (hold) => {
    const call = new ModelCall(hold);
    call.heard(" key".repeat(7));
    await until(() => sent.some(({ op }) => op === "report"));
    call.used(2, 0, 4);
    return hold;
  });
  isAway = false;
  await client.close();
  const lines = ended.logLines.map((it) => JSON.parse(it));
  assert.deepEqual(
    lines.map((it) => [it.op, it.amounts.output_tokens, it.answered]),
    [
      ["release", 9, undefined],
      ["commit", 4, false],
    ],
  );
});

test("a whole reply is billed its usage, and the next step waits for room", async () => {
  const usage = { inputTokens: { total: 50 }, outputTokens: { total: 70 } };
  const step = { params: { prompt: "word" }, doGenerate: async () => ({ content: "word", usage }) };
  const work = async (hold) => {
    await meterAiSdk(hold).wrapGenerate(step);
    await assert.rejects(meterAiSdk(hold).wrapGenerate(step), /cannot grow/);
  };
  const neverGrows = (body) => (body.hold ? { ...REPORTED, grown: false } : agree(body));
  assert.deepEqual(await billOf(work, { growBy: { output_tokens: 9 } }, neverGrows), [50, 70]);
});

test("a usage after the estimates were billed bills no token twice", async () => {
  const { client, sent } = scripted(60_000, ALLOWED, agree);
  await client.withStreamReservation("w", WITH_CACHE, {}, async (hold) => {
    const call = new ModelCall(hold, "word".repeat(10));
    await hold.settleAtExit();
    call.used(12, 8, 5);
  });
  assert.deepEqual(sent.at(-1).body.amounts, {
    input_tokens: 10,
    cached_tokens: 2,
    output_tokens: 5,
  });
});

test("an async `each` is awaited", async () => {
  const each = () => Promise.reject(new RangeError("stop"));
  const read = (hold) =>
    hold
      .until(ReadableStream.from([1]), each)
      .getReader()
      .read();
  await billOf((hold) => assert.rejects(read(hold), RangeError));
});
