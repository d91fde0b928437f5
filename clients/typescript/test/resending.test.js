// Histories that a real cluster cannot be made to produce on demand.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tallyhall";

const ONE = { tokens: 1 };
const ALLOWED = { status: "allowed" };
const LOST = new TypeError("fetch failed", { cause: { code: "ECONNRESET" } });
const REFUSED = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });

/** A client that meets these outcomes in order, and the last one from then on. */
function scripted(timeoutMs, ...outcomes) {
  const sent = [];
  const fetch = async (url, { body, headers }) => {
    const outcome = outcomes[Math.min(sent.length, outcomes.length - 1)];
    sent.push({ url, body: JSON.parse(body ?? "null"), key: headers.get("idempotency-key") });
    if (outcome instanceof Error) {
      throw outcome;
    }
    return Response.json(outcome);
  };
  return {
    sent,
    client: new Client(["http://a.invalid", "http://b.invalid"], { timeoutMs, fetch }),
  };
}

test("a lost answer is asked for again, unchanged, at another node", async () => {
  const { sent, client } = scripted(60_000, LOST, ALLOWED);
  const answer = await client.charge("w", ONE);
  assert.equal(answer.allowed, true);
  assert.deepEqual(sent[0].body, sent[1].body);
  assert.equal(sent[0].body.key, answer.key);
  assert.ok(sent[0].body.first_sent_at);
  assert.notEqual(sent[0].url, sent[1].url);
});

test("no refusal speaks for an attempt in doubt", async () => {
  for (const doubt of [LOST, { status: "unknown" }, "Bad Gateway", { status: 502 }]) {
    for (const later of [{ status: "busy" }, { status: "unauthorized" }, REFUSED]) {
      const { sent, client } = scripted(100, doubt, later);
      const answer = await client.charge("w", ONE);
      assert.deepEqual([answer.status, answer.allowed], ["unknown", false]);
      assert.equal(sent.at(-1).body.finish_only, true);
    }
  }
});

test("a call that never arrived is busy, and its key stays open", async () => {
  const { sent, client } = scripted(100, REFUSED);
  assert.equal((await client.charge("w", ONE)).status, "busy");
  assert.ok(sent.every(({ body }) => !body.finish_only));
});

test("a hint is obeyed", async (t) => {
  const sleep = t.mock.method(globalThis, "setTimeout", (wake) => wake());
  const { client } = scripted(60_000, { status: "moving", retry_after_ms: 700 }, ALLOWED);
  await client.charge("w", ONE);
  assert.deepEqual(
    sleep.mock.calls.map((call) => call.arguments[1]),
    [700],
  );
});

test("a change of limit in doubt is resent under a key of its own", async () => {
  const { sent, client } = scripted(60_000, LOST, { status: "ok" }, LOST, { status: "ok" });
  const answer = await client.putLimit("w", "tokens", { limit: 5, period: "day", ifVersion: 1 });
  assert.equal(answer.status, "ok");
  assert.equal((await client.deleteLimit("w", "tokens")).status, "ok");
  const [put, putAgain, remove, removeAgain] = sent.map(({ key }) => key);
  assert.deepEqual([putAgain, removeAgain], [put, remove]);
  assert.notEqual(put, remove);
});

test("a misspelt option reaches the server, which will refuse it", async () => {
  const { sent, client } = scripted(60_000, { status: "invalid" });
  await client.charge("w", ONE, { finishonly: true });
  assert.equal(sent[0].body.finishonly, true);
});

test("a burst of calls shares a bounded number of connections", async () => {
  let open = 0;
  let most = 0;
  const fetch = async () => {
    most = Math.max(most, ++open);
    await new Promise(setImmediate);
    open--;
    return Response.json(ALLOWED);
  };
  const client = new Client("http://a.invalid", { fetch });
  const answers = await Promise.all(Array.from({ length: 500 }, () => client.charge("w", ONE)));
  assert.ok(answers.every((answer) => answer.allowed));
  assert.equal(most, 128);
});
