// Ways out of a scoped reservation that a real cluster cannot be made to produce on demand.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { afterEach, test } from "node:test";
import { recordKey, UnbilledError } from "tallyhall";
import {
  ALLOWED,
  agree,
  BUSY,
  COMMITTED,
  GONE,
  LOST,
  refusal,
  scripted,
  until,
  useRealClock,
} from "./script.js";

afterEach(useRealClock);

const NINE = { tokens: 9 };
const isUnknown = (error) => error.answer.status === "unknown";
const useFour = (hold) => hold.use("tokens", 4);

const linesOf = (hold) =>
  hold.logLines
    .map((line) => JSON.parse(line))
    .map(
      (it) => `${it.op} ${it.amounts.tokens} ${it.decided_at.slice(0, 4)} ${it.answered ?? true}`,
    );

test("a scope shows when its hold was admitted", async () => {
  const { client } = scripted(1_000, { ...ALLOWED, expires_at: "2099-01-01T00:00:00Z" }, COMMITTED);
  const hold = await client.withReservation("w", NINE, { key: "k" }, (open) => open);
  assert.deepEqual(hold.decidedAt, new Date(ALLOWED.decided_at));
});

test("a settlement that times out is resent until it is billed", async () => {
  let healed = false;
  const { client, reports } = scripted(100, ALLOWED, (body) => (healed ? agree(body) : BUSY));
  let hold;
  const work = (open) => {
    hold = open;
    useFour(hold);
  };
  await assert.rejects(client.withReservation("w", NINE, { key: "k" }, work), isUnknown);
  assert.deepEqual(linesOf(hold), ["report 4 2027 false"]);
  healed = true;
  await until(() => hold.settlement.status === "committed");
  assert.deepEqual([...new Set(reports(true))], [4]);
  assert.deepEqual(linesOf(hold), ["report 4 2027 true"]);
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
  for (const outcomes of [[BUSY], [LOST], [GONE, BUSY]]) {
    log.resetCalls();
    const { client, sent } = scripted(100, ALLOWED, ...outcomes);
    await assert.rejects(client.withReservation("w", NINE, { key: "k" }, useFour), isUnknown);
    const firstSentAt = sent[1].body.first_sent_at;
    const bill = { call: "report", workspace: "w", key: "k", amounts: { tokens: 4 }, firstSentAt };
    await assert.rejects(client.close(), new UnbilledError([bill]));
    const said = log.calls.map(({ arguments: [line] }) => line.split(JSON.stringify(bill))[0]);
    assert.deepEqual(said, [
      "tallyhall: resending work that may be unbilled: ",
      "tallyhall: gave up on work that may be unbilled: ",
    ]);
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
  assert.match(stderr, /gave up.*"key":"ended","amounts":{"tokens":4}/);
  assert.match(stderr, /gave up.*"key":"open","amounts":{"tokens":2}/);
});

test("work after a lost report is billed with it", async (t) => {
  t.mock.method(console, "error", () => {});
  const answer = ({ amounts }) => (amounts.tokens === 4 ? BUSY : COMMITTED);
  const { client, reports, clock } = scripted(100, ALLOWED, answer);
  await client.withReservation("w", NINE, { key: "k" }, async (hold) => {
    useFour(hold);
    const closing = client.close();
    // It first gives the work time to end.
    clock.ms += 60_000;
    await assert.rejects(closing, UnbilledError);
    hold.use("tokens", 2);
  });
  assert.equal(reports(true).at(-1), 6);
});

/** A client that agrees to everything, with a clock that the test can move on. */
function withClock(t) {
  const { sent, client, reports } = scripted(1e9, ALLOWED, agree);
  const now = performance.now.bind(performance);
  let aheadMs = 0;
  t.mock.method(performance, "now", () => now() + aheadMs);
  const bills = () => reports(true);
  const pass = (ms) => {
    aheadMs += ms;
  };
  return { sent, client, bills, pass };
}

for (const scope of ["withReservation", "withStreamReservation"]) {
  test(`work abandoned in ${scope} is billed and stopped, and what follows is billed too`, async (t) => {
    const { client, bills, pass } = withClock(t);
    await client[scope]("w", NINE, { key: "k", ttlMs: 30 }, async (hold) => {
      hold.use("tokens", 1);
      pass(900_000);
      await until(() => bills().length === 1);
      assert.equal(hold.signal.reason.answer.status, "expired");
      assert.throws(() => hold.use("tokens", 2), /must stop/);
      await until(() => bills().length === 2);
      assert.throws(() => hold.use("tokens", 3), /must stop/);
    });
    assert.deepEqual(bills(), [1, 3, 6]);
  });
}

test("silence keeps the hold if it was announced, or nothing was counted", async (t) => {
  const { sent, client, bills, pass } = withClock(t);
  const staysOpen = async () => {
    pass(1_000_000);
    const before = sent.length;
    await until(() => sent.length > before + 2);
    assert.deepEqual(bills(), []);
  };
  await client.withReservation("w", NINE, { key: "k", ttlMs: 30 }, async (hold) => {
    await staysOpen();
    await hold.extend(2_000_000);
    useFour(hold);
    await staysOpen();
  });
  assert.deepEqual(bills(), [4]);
});

test("a closed client takes no more calls", async () => {
  const { client } = scripted(60_000, ALLOWED);
  await client.close();
  await assert.rejects(client.charge("w", NINE), /closed/);
  await assert.rejects(client.withReservation("w", NINE, {}, assert.fail), /closed/);
});

test("totals are reported once each time they change", async () => {
  const { sent, client, reports } = scripted(60_000, ALLOWED, agree);
  await client.withStreamReservation(
    "w",
    { ...NINE, images: 1 },
    { ttlMs: 600_000 },
    async (hold) => {
      hold.use("tokens", 2);
      await until(() => reports(false).length === 1);
      hold.use("tokens", 3);
      await until(() => reports(false).length === 2);
    },
  );
  assert.deepEqual(
    sent.slice(1).map(({ op, body }) => [op, body.amounts, body.ttl_ms, body.final]),
    [
      ["report", { tokens: 2, images: 0 }, 600_000, undefined],
      ["report", { tokens: 5, images: 0 }, 600_000, undefined],
      ["report", { tokens: 5, images: 0 }, undefined, true],
    ],
  );
});

test("a scope takes no owner", async () => {
  const { sent, client } = scripted(60_000, ALLOWED);
  await assert.rejects(client.withReservation("w", NINE, { owner: "job" }, useFour), /no owner/);
  assert.deepEqual(sent, []);
});

async function goOnAfterClosing(client, check = () => {}) {
  return client.withReservation("w", NINE, { key: "k" }, async (hold) => {
    hold.use("tokens", 3);
    await client.close();
    useFour(hold);
    check(hold);
    return hold;
  });
}

test("work after a record is recorded by itself", async () => {
  const { sent, client } = scripted(60_000, ALLOWED, (body) =>
    body.key === "k" ? GONE : agree(body),
  );
  const hold = await goOnAfterClosing(client);
  const [first, second] = sent.filter(({ op }) => op === "record").map(({ body }) => body);
  assert.deepEqual([first.key, first.amounts], [await recordKey("k"), { tokens: 3 }]);
  assert.deepEqual([["k", first.key].includes(second.key), second.amounts], [false, { tokens: 4 }]);
  assert.deepEqual(
    linesOf(hold).map((line) => line.split(" ", 2).join(" ")),
    ["release 9", "record 3", "record 4"],
  );
});

test("the log has a line for each time of billing", async () => {
  const late = { ...COMMITTED, amounts: { tokens: 7 }, decided_at: "2031-01-01T00:00:00Z" };
  const { client } = scripted(60_000, ALLOWED, (body) =>
    body.amounts.tokens > 3 ? late : agree(body),
  );
  const hold = await goOnAfterClosing(client, (open) =>
    assert.deepEqual(linesOf(open), ["report 3 2027 true", "report 7 2027 false"]),
  );
  assert.deepEqual(linesOf(hold), ["report 3 2027 true", "report 7 2031 true"]);
  assert.deepEqual(hold.decidedAt, new Date(late.decided_at));
});

test("a bill is as old as a hold that expired long ago, whose key may be forgotten", async () => {
  for (const hours of [0.5, 30]) {
    const expires_at = new Date(Date.now() - hours * 3_600_000).toISOString();
    const { sent, client } = scripted(60_000, { ...ALLOWED, expires_at }, agree);
    await client.withReservation("w", NINE, {}, useFour);
    assert.equal(sent[1].body.first_sent_at === expires_at, hours === 30);
  }
});
