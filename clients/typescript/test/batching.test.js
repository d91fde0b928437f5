// How calls share requests. The test decides when each call is answered.
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { scenario } from "./held-node.js";
import {
  ALLOWED,
  BUSY,
  COMMITTED,
  ONE,
  refusal,
  scripted,
  useRealClock,
  withCode,
} from "./script.js";

afterEach(useRealClock);

const VOIDED = { status: "voided" };
const UNKNOWN = { ...BUSY, status: "unknown" };

const hasEnded = (promise) => Promise.race([promise.then(() => true), sleep(1, false)]);

scenario("calls made together share a request and are answered one by one", async (node) => {
  const [slow, quick] = [node.charge("slow"), node.charge("é quick", "other")];
  const request = await node.next();
  assert.deepEqual(request.keys, ["slow", "é quick"]);
  request.answer(ALLOWED, 1);
  assert.deepEqual(await quick, { ...ALLOWED, workspace: "other", key: "é quick", allowed: true });
  assert.equal(await hasEnded(slow), false);
  request.answer(VOIDED, 0);
  assert.equal((await slow).status, "voided");
});

scenario("a stalled workspace takes only its share, and settles first", async (node) => {
  const stalled = await node.fillShare();
  const keys = Array.from({ length: 600 }, (_, number) => `k${number}`);
  for (const key of keys) {
    node.charge(key);
  }
  const commit = node.client.commit("w", "held");
  await node.assertNothingElseWaits();
  stalled[0].answer(ALLOWED);
  const request = await node.next();
  assert.deepEqual(request.keys, ["held", ...keys.slice(0, 499)]);
  request.answer(COMMITTED, 0);
  assert.equal((await commit).status, "committed");
  await node.assertNothingElseWaits();
});

scenario("a burst over many workspaces has a bounded number of requests", async (node) => {
  for (let number = 0; number <= 32 * 500; number++) {
    node.charge("k", `w${number}`);
  }
  await sleep(200);
  const requests = node.arrived.splice(0);
  assert.equal(requests.length, 32);
  requests[0].answer(ALLOWED);
  assert.deepEqual((await node.next()).keys, ["k"]);
});

scenario("a stream that breaks leaves only its unanswered calls in doubt", async (node) => {
  const [lost, answered] = [node.charge("lost"), node.charge("answered")];
  const request = await node.next();
  request.answer(refusal("no_limit"), 1);
  request.end();
  assert.equal((await answered).status, "no_limit");
  (await node.next()).answer(refusal("no_limit"));
  const finish = await node.next();
  assert.deepEqual([finish.keys, finish.calls[0].finish_only], [["lost"], true]);
  finish.answer(VOIDED);
  assert.equal((await lost).status, "voided");
});

scenario("a line under the wrong index is no answer", async (node) => {
  const [first, second] = [node.charge("a"), node.charge("b")];
  const request = await node.next();
  for (const index of [0, -1, 2, "1", true]) {
    request.answer({ ...ALLOWED, index }, 1);
  }
  const resend = await node.next();
  assert.deepEqual(resend.keys, ["a"]);
  resend.answer(VOIDED);
  assert.equal((await first).status, "voided");
  assert.equal(await hasEnded(second), false);
});

scenario("identical calls are sent once", async (node) => {
  const calls = [node.charge("k"), node.charge("k")];
  const request = await node.next();
  calls.push(node.charge("k"));
  await node.assertNothingElseWaits();
  assert.deepEqual(request.keys, ["k"]);
  request.answer(ALLOWED);
  const marks = (await Promise.all(calls)).map(({ allowed, replayed }) => allowed && !!replayed);
  assert.deepEqual(marks, [false, true, true]);
});

scenario("only the same change is joined", async (node) => {
  const { client } = node;
  node.charge("k");
  node.charge("k", "other");
  client.charge("other", { tokens: 2 }, { key: "k" });
  client.record("other", { tokens: 2 }, { key: "k" });
  for (const owner of "ab") {
    client.reserve("w", ONE, { key: "k", owner });
    client.lookup("w", "k");
    client.extend("w", "k", 1);
    node.charge("k", "w", { includeUsage: true });
  }
  assert.equal((await node.next()).calls.length, 12);
});

scenario("a call does not take a refusal that may be older than it", async (node) => {
  const early = node.charge("k");
  const request = await node.next();
  const late = node.charge("k");
  request.answer(refusal("no_limit"));
  assert.equal((await early).status, "no_limit");
  (await node.next()).answer(ALLOWED);
  assert.ok((await late).allowed);
});

scenario("a call inherits the doubt of the one that it joins", async (node) => {
  node.charge("k");
  (await node.next()).answer(UNKNOWN);
  const resend = await node.next();
  const joined = node.charge("k");
  resend.answer(refusal("no_limit"));
  while (!(await hasEnded(joined))) {
    node.arrived.shift()?.answer(refusal("no_limit"));
  }
  assert.equal((await joined).status, "unknown");
});

scenario("finish-only withdraws an unsent original, and always travels", async (node) => {
  const stalled = await node.fillShare();
  const calls = [node.charge("k"), node.charge("k", "w", { finishOnly: true })];
  node.charge("1", "w", { finishOnly: true });
  await node.assertNothingElseWaits();
  stalled[3].answer(ALLOWED);
  const request = await node.next();
  assert.deepEqual(request.keys, ["k", "1"]);
  assert.ok(request.calls.every((call) => call.finish_only));
  request.answer(VOIDED);
  assert.ok((await Promise.all(calls)).every(({ status }) => status === "voided"));
});

scenario(
  "a call that runs out in the client is busy, unless it was sent",
  async (node) => {
    const [sent, unanswered] = [node.charge("sent"), node.charge("unanswered")];
    const request = await node.next();
    for (const key of "234") {
      node.charge(key);
      await node.next();
    }
    request.answer(UNKNOWN, 0);
    const answers = await Promise.all([node.charge("unsent"), sent, unanswered]);
    assert.deepEqual(
      answers.map(({ status }) => status),
      ["busy", "unknown", "unknown"],
    );
    assert.deepEqual(node.arrived, []);
  },
  2_000,
);

async function chargeTogether({ client }) {
  const answers = await Promise.all([..."ab"].map((key) => client.charge("w", ONE, { key })));
  return answers.map(({ status }) => status).join();
}

test("only a refusal can speak for a whole batch", async () => {
  for (const [reply, status] of [
    [withCode(401, refusal("unauthorized")), "unauthorized"],
    [withCode(503, { ...BUSY, retry_after_ms: 60_000 }), "busy"],
    [ALLOWED, "unknown"],
    [withCode(404, refusal("no_limit")), "unknown"],
    [{ status: "ok", answers: [ALLOWED, VOIDED] }, "unknown"],
  ]) {
    assert.equal(await chargeTogether(scripted(300, reply, BUSY)), `${status},${status}`);
  }
});

test("a call that spoils its batch does not fail the others", async () => {
  const invalid = withCode(400, refusal("invalid"));
  const script = scripted(60_000, invalid, ({ key }) => (key === "a" ? invalid() : ALLOWED));
  assert.equal(await chargeTogether(script), "invalid,allowed");
});

test("where a request's I/O ends with it, no call depends on another's", async (t) => {
  globalThis.EdgeRuntime = "edge-runtime";
  t.after(() => delete globalThis.EdgeRuntime);
  const script = scripted(60_000, ALLOWED);
  assert.equal(await chargeTogether(script), "allowed,allowed");
  assert.deepEqual(
    script.sent.map(({ op }) => op),
    ["charge", "charge"],
  );
});
