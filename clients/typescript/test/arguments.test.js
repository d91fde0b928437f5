// JSON and URLs would drop or convert these without a word.
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { Client } from "tallyhall";
import { ALLOWED, COMMITTED, ONE, scripted, useRealClock } from "./script.js";

afterEach(useRealClock);

const DAY = { limit: 1, period: "day" };

async function assertInvalid(cause, call) {
  const { sent, client } = scripted(100, ALLOWED);
  const { status, message, allowed } = await call(client).catch((error) => error.answer);
  assert.deepEqual([status, Boolean(allowed), sent], ["invalid", false, []]);
  assert.match(message, cause);
}

test("an amount that is no number is refused by name", async () => {
  for (const tokens of [undefined, null, Number.NaN, "1", 1n, () => 1, Symbol(), [1], new Date()]) {
    const amounts = { requests: 1, tokens };
    for (const call of ["charge", "reserve", "record", "check"]) {
      await assertInvalid(/amounts.tokens/, (client) => client[call]("w", amounts));
    }
    await assertInvalid(/amounts.tokens/, (client) => client.commit("w", "k", amounts));
    await assertInvalid(/amounts.tokens/, (c) => c.withReservation("w", amounts, {}, assert.fail));
  }
  for (const amounts of [null, 5, [5], new Map([["tokens", 5]]), Promise.resolve(ONE)]) {
    await assertInvalid(/amounts must/, (client) => client.commit("w", "k", amounts));
  }
});

test("amounts and options count wherever the object keeps them", async () => {
  class Cost {
    requests = 1;
    get tokens() {
      return 5;
    }
    describe() {}
  }
  const hidden = Object.defineProperty({ requests: 1 }, "tokens", { value: 5 });
  const inherited = Object.assign(Object.create({ requests: 9, tokens: 5 }), { requests: 1 });
  const options = Object.create({ key: "k" });
  for (const amounts of [new Cost(), hidden, inherited]) {
    const { sent, client } = scripted(60_000, ALLOWED, ALLOWED, COMMITTED);
    await client.charge("w", amounts, options);
    await client.withReservation("w", amounts, options, () => {});
    const expected = ["k", { requests: 1, tokens: 5 }];
    assert.deepEqual(
      sent.map(({ body }) => [body.key, body.amounts]),
      Array(3).fill(expected),
    );
  }
  await assertInvalid(/amounts.tokens/, (c) => c.charge("w", Object.create({ tokens: "1" })));
  await assertInvalid(/finishonly/, (c) => c.charge("w", ONE, Object.create({ finishonly: true })));
});

test("a name must be text that a path can carry", async () => {
  for (const name of [undefined, null, 7, ["w"], "", ".", "..", "\ud800"]) {
    await assertInvalid(/name of/, (client) => client.putLimit(name, "tokens", DAY));
    await assertInvalid(/name of/, (client) => client.deleteLimit("w", name));
    await assertInvalid(/name of/, (client) => client.grant("w", name, 1));
    await assertInvalid(/name of/, (client) => client.usage(name));
  }
});

test("a misspelt or mistyped option is refused", async () => {
  for (const name of ["finishonly", "finish_only", "ttlMs", "workspace"]) {
    await assertInvalid(new RegExp(name), (client) => client.charge("w", ONE, { [name]: true }));
  }
  await assertInvalid(/options must/, (client) => client.charge("w", ONE, 17));
  await assertInvalid(/key must/, (client) => client.charge("w", ONE, { key: new Date() }));
  await assertInvalid(/key must/, (client) => client.charge("w", ONE, { key: null }));
  await assertInvalid(/if_version/, (c) => c.putLimit("w", "t", { ...DAY, if_version: 1 }));
  await assertInvalid(/anchor must/, (c) => c.putLimit("w", "t", { ...DAY, anchor: new Date("") }));
  assert.throws(() => new Client("http://a.invalid", { timeout: 5 }), /timeout is not/);
  assert.throws(() => new Client("http://a.invalid", { timeoutMs: "5" }), /timeoutMs must/);
});
