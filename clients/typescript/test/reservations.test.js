// Ways out of a scoped reservation that a real cluster cannot be made to produce on demand.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { recordKey } from "tallyhall";
import { ALLOWED, BUSY, COMMITTED, LOST, refusal, scripted } from "./script.js";

const NINE = { tokens: 9 };
const isUnknown = (error) => error.answer.status === "unknown";

async function until(condition) {
  for (let tries = 0; !condition(); tries++) {
    assert.ok(tries < 3_000, "it did not happen");
    await sleep(10);
  }
}

test("a settlement that times out is resent until it is billed", async () => {
  let healed = false;
  const answer = ({ key }) => (key === "k" ? { status: "expired" } : COMMITTED);
  const { sent, client } = scripted(100, ALLOWED, (body) => (healed ? answer(body) : BUSY));
  const scope = client.withReservation("w", NINE, { key: "k" }, (hold) => hold.use("tokens", 4));
  await assert.rejects(scope, isUnknown);
  healed = true;
  await until(() => sent.at(-1).op === "record");
  const { key, amounts } = sent.at(-1).body;
  assert.deepEqual([key, amounts], [await recordKey("k"), { tokens: 4 }]);
});

test("a reserve left in doubt is released only if the hold is ours", async () => {
  for (const [truth, last] of [
    [ALLOWED, "release"],
    [refusal("conflict"), "reserve"],
  ]) {
    let healed = false;
    const answer = ({ owner }) => (owner ? truth : { status: "released" });
    const { sent, client } = scripted(100, (body) => (healed ? answer(body) : LOST));
    await assert.rejects(client.withReservation("w", NINE, { key: "k" }, assert.fail), isUnknown);
    healed = true;
    const before = sent.length;
    await until(() => sent.length > before);
    await client.close();
    assert.equal(sent.at(-1).op, last);
  }
});

test("a total that could not be committed is refused as it is used", async () => {
  const { sent, client } = scripted(60_000, ALLOWED, COMMITTED);
  await client.withReservation("w", NINE, {}, (hold) => {
    hold.use("tokens", Number.MAX_SAFE_INTEGER);
    assert.throws(() => hold.use("tokens", 1), /total/);
  });
  assert.deepEqual(sent[1].body.amounts, { tokens: Number.MAX_SAFE_INTEGER });
});

test("a closed client takes no more calls", async () => {
  const { client } = scripted(60_000, ALLOWED);
  await client.close();
  await assert.rejects(client.charge("w", NINE), /closed/);
  await assert.rejects(client.withReservation("w", NINE, {}, assert.fail), /closed/);
});
