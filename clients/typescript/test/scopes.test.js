// What a scope does when answers fail or time passes, from the table that all clients share.
import assert from "node:assert/strict";
import { test } from "node:test";
import { UnbilledError } from "tallyhall";
import {
  ALLOWED,
  agree,
  BUSY,
  clientWithNodesFetch,
  GONE,
  refusal,
  table,
  until,
} from "./script.js";

const NINE = { tokens: 9 };
const URLS = ["http://a.invalid", "http://b.invalid"];
const BATCHES_PER_WORKSPACE = 4;
const ANSWERS = {
  busy: BUSY,
  unknown: { ...BUSY, status: "unknown" },
  released: GONE,
  lapsed: { ...GONE, hold: "expired" },
  no_limit: { ...refusal("no_limit"), meter: "tokens" },
};

class Node {
  answers = {};
  passedMs = 0;
  owners = [];
  /** Each by what a resend repeats. */
  calls = new Map();
  bills = new Map();
  takenInSilence = [];

  fetch = async (url, { body }) => {
    this.hostInUse = new URL(url).host;
    if (this.hostInUse === this.silentHost) {
      await new Promise((wake) => this.takenInSilence.push(wake));
    }
    const sent = JSON.parse(body ?? "{}");
    const lines = (sent.requests ?? [{ ...sent, op: url.split("/").at(-1) }]).map((call, index) => {
      const { workspace, key } = call;
      return `${JSON.stringify({ ...this.#answer(call), workspace, key, index })}\n`;
    });
    return new Response(lines.join(""), { headers: { "content-type": "application/x-ndjson" } });
  };

  #answer(call) {
    if (call.workspace === "crowd") {
      return call.op === "reserve" ? ALLOWED : agree(call);
    }
    const kind = call.op.replace("report", call.final ? "final" : "running");
    const tokens = call.amounts?.tokens ?? 0;
    const name = `${kind} ${tokens}`;
    const identity = `${name} ${call.key} ${call.first_sent_at}`;
    let said = this.answers[call.finish_only ? "finish" : kind] ?? "ok";
    if (said === "suspends") {
      if (!this.suspending && !this.calls.has(identity)) {
        this.suspending = identity;
        this.passedMs += 85_000_000;
      }
      said = identity === this.suspending ? "ok" : "expired";
    }
    this.calls.set(identity, name);
    if (said !== "ok" && said !== "late" && (tokens > 0 || said !== "no_limit")) {
      return ANSWERS[said] ?? refusal(said);
    }
    if (kind === "reserve") {
      const replayed = this.owners.push(call.owner) > 1;
      return call.owner === this.owners[0] ? { ...ALLOWED, replayed } : refusal("conflict");
    }
    if (kind === "final" || kind === "record") {
      this.bills.set(`${name} ${call.key}`, name);
    }
    return { ...agree(call), ...(said === "late" && { decided_at: "2031-01-01T00:00:00Z" }) };
  }
}

/** Resolves once the work runs, which goes on until it is told to `end` or `fail`. */
function start(client, method, workspace, options) {
  return new Promise((started, refused) => {
    const work = (hold) => new Promise((end, fail) => started({ hold, end, fail, ended }));
    const ended = client[method](workspace, NINE, { ...options, ttlMs: 600_000 }, work);
    ended.catch(refused);
  });
}

const statusOf = (scope) =>
  scope.then(
    () => "committed",
    (error) => error.answer?.status ?? error,
  );

for (const [name, timeout, script, bills] of table("scopes.csv")) {
  test(name, async (t) => {
    t.mock.method(console, "error", () => {});
    const node = new Node();
    for (const clock of [performance, Date]) {
      const now = clock.now;
      clock.now = () => now.call(clock) + node.passedMs;
      t.after(() => Object.assign(clock, { now }));
    }
    const connect = () => clientWithNodesFetch(URLS, timeout === "short" ? 2_000 : 1e9, node.fetch);
    const options = { key: name };
    const [crowd, awaited] = [[], []];
    let [client, scope] = [connect()];
    const open = (method) => async () => {
      scope = await start(client, method, "w", options);
    };
    const steps = {
      open: open("withStreamReservation"),
      open_droppable: open("withStreamReservation"),
      stopped: (amount) => {
        assert.ok(scope.hold.signal.aborted);
        assert.throws(() => steps.use(amount), /"status":"expired"/);
      },
      extend: (seconds) => scope.hold.extend(seconds * 1_000),
      open_plain: open("withReservation"),
      refused: async (status) => {
        const twin = client.withStreamReservation("w", NINE, options, () => assert.fail("it ran"));
        assert.equal(await statusOf(twin), status);
      },
      use: (amount) => scope.hold.use("tokens", Number(amount)),
      end: async (status) => {
        scope.end();
        assert.equal(await statusOf(scope.ended), status);
      },
      return: () => scope.end(),
      silence: async () => {
        node.silentHost = node.hostInUse;
        for (let taken = 1; taken <= BATCHES_PER_WORKSPACE; taken++) {
          client.release("w", "other");
          await until(() => node.takenInSilence.length === taken);
        }
      },
      wake: () => {
        node.silentHost = undefined;
        for (const wake of node.takenInSilence) {
          wake();
        }
      },
      lines: (...amounts) =>
        assert.deepEqual(
          scope.hold.logLines.map((line) => `${JSON.parse(line).amounts.tokens}`),
          amounts,
        ),
      fail: () => {
        scope.fail(new RangeError());
        return assert.rejects(scope.ended, RangeError);
      },
      close: async () => {
        await assert.rejects(client.close(), UnbilledError);
        client = connect();
      },
      crowd: async (count) => {
        while (crowd.length < count) {
          crowd.push(await start(client, "withReservation", "crowd"));
        }
      },
      pass: (seconds) => {
        node.passedMs += seconds * 1_000;
      },
      node: (kind, answer) => Object.assign(node.answers, { [kind]: answer }),
      settled: () => until(() => scope.hold.settlement),
      await: (kind, tokens) => {
        const count = (names) => [...names].filter((each) => each === `${kind} ${tokens}`).length;
        awaited.push(`${kind} ${tokens}`);
        return until(() => count(node.calls.values()) >= count(awaited));
      },
    };
    for (const [step, ...words] of script.split("; ").map((each) => each.split(" "))) {
      await steps[step](...words);
    }
    for (const other of crowd) {
      other.end();
      await other.ended;
    }
    await client.close();
    assert.equal([...node.bills.values()].join("; "), bills);
  });
}
