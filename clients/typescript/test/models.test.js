import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ModelCall, meterAiSdk, meterOpenAi } from "tallyhall";
import { promptText, replyText, utf8Length } from "../dist/model-text.js";
import { ALLOWED, agree, REPORTED, scripted } from "./script.js";

const TOKENS = { input_tokens: 9, output_tokens: 9 };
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

test("a helper's stream that the model turns away costs nothing", async () => {
  const work = (hold) => {
    const helper = Object.assign(ReadableStream.from([]), { controller: new AbortController() });
    helper.on = (_, hear) => hear({ status: 400 });
    return meterOpenAi(hold, helper, "word").cancel();
  };
  assert.deepEqual(await billOf(work), [0, 0]);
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
  await client.withStreamReservation("w", { ...TOKENS, cached_tokens: 0 }, {}, async (hold) => {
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
