// Ways out of a scoped reservation that a real cluster cannot be made to produce on demand.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { recordKey, UnbilledError } from "tallyhall";
import { ALLOWED, BUSY, COMMITTED, LOST, refusal, scripted } from "./script.js";

const NINE = { tokens: 9 };
const isUnknown = (error) => error.answer.status === "unknown";
const useFour = (hold) => hold.use("tokens", 4);

async function until(condition) {
  for (let tries = 0; !condition(); tries++) {
    assert.ok(tries < 3_000, "it did not happen");
    await sleep(10);
  }
}

test("a scope shows when its hold was admitted", async () => {
  const { client } = scripted(1_000, { ...ALLOWED, expires_at: "2099-01-01T00:00:00Z" }, COMMITTED);
  const hold = await client.withReservation("w", NINE, { key: "k" }, (open) => open);
  assert.deepEqual(hold.decidedAt, new Date(ALLOWED.decided_at));
});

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

test("closing throws and logs what it gave up", async (t) => {
  const log = t.mock.method(console, "error", () => {}).mock;
  for (const [outcomes, call, key] of [
    [[BUSY], "commit", "k"],
    [[LOST], "commit", "k"],
    [[{ status: "expired" }, BUSY], "record", await recordKey("k")],
  ]) {
    log.resetCalls();
    const { client, sent } = scripted(100, ALLOWED, ...outcomes);
    await assert.rejects(client.withReservation("w", NINE, { key: "k" }, useFour), isUnknown);
    const firstSentAt = sent.find(({ op }) => op === call).body.first_sent_at;
    const bill = { call, workspace: "w", key, amounts: { tokens: 4 }, firstSentAt };
    await assert.rejects(client.close(), new UnbilledError([bill]));
    assert.equal(log.callCount(), 1);
    assert.ok(log.calls[0].arguments[0].includes(JSON.stringify(bill)));
    await client.close();
  }
});

test("a process that exits without closing names its unbilled work", () => {
  const program = `
    import { ALLOWED, BUSY, scripted } from "./script.js";
    const scope = (key, work) =>
      scripted(100, ALLOWED, BUSY).client.withReservation("w", { tokens: 9 }, { key }, work);
    scope("ended", (hold) => hold.use("tokens", 4)).catch(() => {});
    scope("open", (hold) => new Promise(() => hold.use("tokens", 2)));`;
  const options = { cwd: new URL(".", import.meta.url), encoding: "utf8" };
  const { stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program], options);
  assert.match(stderr, /"key":"ended","amounts":{"tokens":4}/);
  assert.match(stderr, /"key":"open","amounts":{"tokens":2}/);
});

test("work after a lost commit is recorded under a key that the commit cannot need", async (t) => {
  t.mock.method(console, "error", () => {});
  const { sent, client } = scripted(100, ALLOWED, ({ key }) => (key === "k" ? BUSY : COMMITTED));
  const scope = client.withReservation("w", NINE, { key: "k" }, async (hold) => {
    useFour(hold);
    await assert.rejects(client.close(), UnbilledError);
    hold.use("tokens", 2);
  });
  await assert.rejects(scope, isUnknown);
  const { key, amounts } = sent.at(-1).body;
  assert.deepEqual([key, amounts], [await recordKey(await recordKey("k")), { tokens: 2 }]);
});

/** A client that agrees to everything, with a clock that the test can move on. */
function withClock(t) {
  const extended = { status: "extended", expires_at: ALLOWED.expires_at };
  const { sent, client } = scripted(1e9, ALLOWED, (body) => (body.ttl_ms ? extended : COMMITTED));
  const now = performance.now.bind(performance);
  let aheadMs = 0;
  t.mock.method(performance, "now", () => now() + aheadMs);
  const bills = () =>
    sent.filter(({ body }) => !body.ttl_ms).map(({ body }) => [body.key, body.amounts.tokens]);
  const pass = (ms) => {
    aheadMs += ms;
  };
  return { sent, client, bills, pass };
}

for (const scope of ["withReservation", "withStreamReservation"]) {
  test(`work abandoned in ${scope} is billed, and so is what follows`, async (t) => {
    const { client, bills, pass } = withClock(t);
    await client[scope]("w", NINE, { key: "k", ttlMs: 30 }, async (hold) => {
      for (const amount of [1, 2]) {
        hold.use("tokens", amount);
        pass(60_000);
        await until(() => bills().length === amount);
      }
      hold.use("tokens", 3);
    });
    const second = await recordKey("k");
    assert.deepEqual(bills(), [
      ["k", 1],
      [second, 2],
      [await recordKey(second), 3],
    ]);
  });
}

test("silence keeps the hold if it was announced, or nothing was counted", async (t) => {
  const { sent, client, bills, pass } = withClock(t);
  const staysOpen = async () => {
    pass(300_000);
    const before = sent.length;
    await until(() => sent.length > before + 2);
    assert.deepEqual(bills(), []);
  };
  await client.withReservation("w", NINE, { key: "k", ttlMs: 30 }, async (hold) => {
    await staysOpen();
    await hold.extend(600_000);
    useFour(hold);
    await staysOpen();
  });
  assert.deepEqual(bills(), [["k", 4]]);
});

test("a closed client takes no more calls", async () => {
  const { client } = scripted(60_000, ALLOWED);
  await client.close();
  await assert.rejects(client.charge("w", NINE), /closed/);
  await assert.rejects(client.withReservation("w", NINE, {}, assert.fail), /closed/);
});

test("waiting work is logged as it will be recorded", async () => {
  for (const outcome of [COMMITTED, { status: "expired" }]) {
    let lines;
    let hold;
    const answer = ({ key }) => {
      if (key === "k") {
        hold.use("tokens", 4);
        lines = hold.logLines.map((line) => JSON.parse(line));
      }
      return key === "k" ? outcome : COMMITTED;
    };
    const { sent, client } = scripted(60_000, ALLOWED, answer);
    await client.withReservation("w", NINE, { key: "k" }, (open) => {
      hold = open;
      hold.use("tokens", 3);
      return client.close();
    });
    const logged = lines.map(({ op, amounts }) => `${op} ${amounts.tokens}`);
    assert.deepEqual(logged, ["commit 3", "record 4"]);
    assert.ok(lines.every(({ answered }) => answered === false));
    assert.ok(hold.logLines.every((line) => !line.includes("answered")));
    assert.deepEqual(sent.find(({ body }) => body.key === lines[1].key).body.amounts, {
      tokens: 4,
    });
  }
});
