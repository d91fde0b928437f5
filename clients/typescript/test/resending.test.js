// Histories that a real cluster cannot be made to produce on demand.
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { Batcher } from "../dist/batching/batcher.js";
import { Nodes } from "../dist/nodes.js";
import {
  ALLOWED,
  BUSY,
  clientWithNodesFetch,
  LOST,
  ONE,
  refusal,
  scripted,
  useRealClock,
  withCode,
} from "./script.js";

afterEach(useRealClock);

const REFUSED = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });
const REFUSALS = ["no_limit", "too_old", "mismatch", "invalid", "unauthorized", "forbidden"];
const LIMIT = { status: "ok", version: 2 };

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
  for (const doubt of [LOST, { ...BUSY, status: "unknown" }, "Bad Gateway", { status: 502 }]) {
    for (const later of [BUSY, ...REFUSALS.map(refusal), REFUSED]) {
      const { sent, client } = scripted(100, doubt, later);
      const answer = await client.charge("w", ONE);
      assert.deepEqual([answer.status, answer.allowed], ["unknown", false]);
      assert.equal(sent.at(-1).body.finish_only, true);
    }
  }
});

test("no pause outlasts the deadline", async () => {
  const { sent, client } = scripted(500, { ...BUSY, retry_after_ms: 600 }, ALLOWED);
  assert.equal((await client.charge("w", ONE)).status, "busy");
  assert.equal(sent.length, 1);
});

test("a refused copy leaves its original to wait", async () => {
  const ended = [];
  const codes = { unauthorized: 401, not_found: 404, conflict: 409 };
  for (const [status, code] of Object.entries(codes)) {
    const body = { workspace: "w", key: "k" };
    await new Promise((answered) => {
      const exchange = async (_, reader) => {
        reader.begin(code, () => "");
        reader.read(JSON.stringify({ ...refusal(status), ...body }));
        setImmediate(answered);
      };
      const nodes = new Nodes(["http://a.invalid", "http://b.invalid"]);
      const deadline = performance.now() + 60_000;
      new Batcher(nodes, { exchange, headers: {}, logins: nodes.logins }).addCopyOf({
        call: { op: "extend", method: "POST", body },
        content: JSON.stringify(body),
        sendBy: deadline,
        deadline,
        end: (answer) => ended.push(answer.status),
      });
    });
  }
  assert.deepEqual(ended, ["conflict"]);
});

test("a call that never arrived is busy, and its key stays open", async () => {
  const { sent, client } = scripted(100, REFUSED);
  assert.equal((await client.charge("w", ONE)).status, "busy");
  assert.ok(sent.every(({ body }) => !body.finish_only));
});

test("a hint is obeyed", async (t) => {
  const sleep = t.mock.method(globalThis, "setTimeout", (wake) => wake());
  const { client } = scripted(60_000, { ...BUSY, status: "moving", retry_after_ms: 700 }, ALLOWED);
  await client.charge("w", ONE);
  assert.deepEqual(
    sleep.mock.calls.map((call) => call.arguments[1]),
    [700],
  );
});

test("a change of limit in doubt is resent under a key of its own", async () => {
  const { sent, client } = scripted(60_000, LOST, LIMIT, LOST, LIMIT);
  const answer = await client.putLimit("w", "tokens", { limit: 5, period: "day", ifVersion: 1 });
  assert.equal(answer.status, "ok");
  assert.equal((await client.deleteLimit("w", "tokens")).status, "ok");
  const [put, putAgain, remove, removeAgain] = sent.map(({ key }) => key);
  assert.deepEqual([putAgain, removeAgain], [put, remove]);
  assert.notEqual(put, remove);
});

test("each attempt at a change has a ticket of its own", async () => {
  const outcomes = [{ ...BUSY, ticket: "7" }, BUSY, { ...BUSY, ticket: "8" }, LIMIT];
  const { sent, client } = scripted(60_000, ...outcomes);
  assert.equal((await client.deleteLimit("w", "tokens")).status, "ok");
  assert.deepEqual(
    sent.map(({ ticket }) => ticket),
    ["none", "7", "none", "8"],
  );
});

test("a refusal after doubt is followed at once by finish-only", async () => {
  const { sent, client } = scripted(60_000, LOST, refusal("no_limit"), { status: "voided" });
  assert.equal((await client.charge("w", ONE)).status, "voided");
  assert.deepEqual(
    sent.map(({ body }) => body.finish_only),
    [undefined, undefined, true],
  );
});

test("what is not the answer to this call leaves it in doubt", async () => {
  const own = { ...ALLOWED, workspace: "w", key: "k", replayed: true };
  for (const reply of [
    withCode(504, { status: "error", message: "upstream timed out" }),
    withCode(502, refusal("invalid")),
    withCode(504, BUSY),
    withCode(503, refusal("busy")),
    withCode(404, refusal("not_found")),
    withCode(429, refusal("denied")),
    withCode(500, ALLOWED),
    withCode(302, ALLOWED),
    { status: "ok" },
    { status: "allowed" },
    { status: ["allowed"] },
    { ...BUSY, retry_after_ms: "soon" },
    { ...ALLOWED, workspace: "w", key: "other" },
    { ...ALLOWED, workspace: "other", key: "k" },
    { ...ALLOWED, workspace: "w" },
    [ALLOWED],
    null,
  ]) {
    const charge = (ms, later) => scripted(ms, reply, later).client.charge("w", ONE, { key: "k" });
    assert.equal((await charge(100, BUSY)).status, "unknown");
    assert.equal((await charge(60_000, own)).replayed, true);
  }
});

test("a health page is not a change of limit", async () => {
  const { client } = scripted(100, { status: "ok" });
  assert.equal((await client.putLimit("w", "t", { limit: 1, period: "day" })).status, "unknown");
});

test("redirects are refused in the way that edge runtimes support", async () => {
  const { sent, client } = scripted(60_000, ALLOWED);
  await client.charge("w", ONE);
  assert.equal(sent[0].redirect, "manual");
});

test("a request gets longer only while no node responds, as behind a slow look-up", async (t) => {
  const timeouts = t.mock.method(AbortSignal, "timeout").mock;
  const { client } = scripted(600_000, ...Array(5).fill(LOST), ALLOWED);
  assert.ok((await client.charge("w", ONE)).allowed);
  assert.ok((await client.charge("w", ONE)).allowed);
  const allowedMs = timeouts.calls.map((call) => call.arguments[0]);
  assert.deepEqual(allowedMs, [2_250, 2_250, 6_750, 6_750, 20_000, 20_000, 2_250]);
});

test("a call that keeps timing out gets longer, though the nodes answer others", async (t) => {
  const timeouts = t.mock.method(AbortSignal, "timeout").mock;
  const slow = new DOMException("too slow", "TimeoutError");
  const { client } = scripted(600_000, slow, BUSY, slow, BUSY, slow, BUSY, ALLOWED);
  assert.ok((await client.charge("w", ONE)).allowed);
  assert.ok((await client.charge("w", ONE)).allowed);
  const allowedMs = timeouts.calls.map((call) => call.arguments[0]);
  assert.deepEqual(allowedMs, [2_250, 2_250, 2_250, 6_750, 6_750, 20_000, 20_000, 2_250]);
});

test("a call that gets longer takes no other along", async (t) => {
  const slow = new DOMException("too slow", "TimeoutError");
  const { sent, client } = scripted(600_000, slow, slow, ALLOWED);
  const realTimeout = setTimeout;
  let other;
  // The other call is made as the slow one's second pause ends.
  t.mock.method(globalThis, "setTimeout", (task, ms) =>
    realTimeout(() => {
      task();
      if (sent.length === 2) {
        other ??= client.charge("w", ONE, { key: "new" });
      }
    }, ms),
  );
  await client.charge("w", ONE, { key: "slow" });
  await other;
  const keys = sent.slice(2).map(({ body }) => body.key);
  assert.deepEqual(keys.sort(), ["new", "slow"]);
});

test("a dotted workspace goes in the query", async () => {
  const { sent, client } = scripted(60_000, { status: "ok", workspace: "../..", usage: [] });
  assert.equal((await client.usage("../..")).status, "ok");
  assert.equal(sent[0].url.split("/v1/")[1], "workspaces/-/usage?workspace=..%2F..");
});

test("only a call turned away unread may lack its echo", async () => {
  for (const [code, body, status] of [
    [200, ALLOWED, "unknown"],
    [401, refusal("unauthorized"), "unauthorized"],
  ]) {
    const { client } = scripted(300, () => Response.json(body, { status: code }));
    assert.equal((await client.charge("w", ONE)).status, status);
  }
});

test("a ticket is no success, and is used at once", async () => {
  const ticket = { status: "ticket", ticket: "7", message: "resend" };
  const { sent, client } = scripted(60_000, ticket, refusal("conflict"));
  assert.equal((await client.deleteLimit("w", "tokens")).status, "conflict");
  assert.deepEqual(
    sent.map((request) => request.ticket),
    ["none", "7"],
  );
  assert.equal((await scripted(200, ticket).client.deleteLimit("w", "tokens")).status, "busy");
});

test("the highest epoch goes with every request", async () => {
  const [epochs, sent] = [["0", "3", "2", "x", ""], []];
  const client = clientWithNodesFetch("http://a.invalid", 60_000, async (_, { headers }) => {
    sent.push(headers.get("tallyhall-epoch"));
    const epoch = { "tallyhall-epoch": epochs.shift() };
    return Response.json({ status: "ok", usage: [] }, { headers: epoch });
  });
  while (epochs.length > 0) {
    await client.usage("w");
  }
  assert.deepEqual(sent, [null, null, "3", "3", "3"]);
});
