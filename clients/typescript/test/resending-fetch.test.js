// A `fetch` may send a request twice, and show only the second reply.
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { Client } from "tallyhall";
import { ALLOWED, BUSY, ONE, refusal, scripted, useRealClock } from "./script.js";

afterEach(useRealClock);

const REFUSED = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });

/** Its own `fetch` shows these second replies in order, and the last one from then on. */
function showing(...replies) {
  const fetch = async (_, { body }) => {
    const reply = replies.length > 1 ? replies.shift() : replies[0];
    if (reply instanceof Error) {
      throw reply;
    }
    const { workspace, key } = JSON.parse(body ?? "{}");
    return Response.json({ workspace, key, ...reply });
  };
  return new Client("http://a.invalid", { timeoutMs: 200, fetch });
}

test("a write that a given fetch may have made does not end busy or moving", async () => {
  for (const reply of [BUSY, { ...BUSY, status: "moving" }, REFUSED]) {
    const client = showing(reply);
    const answers = await Promise.all([
      client.charge("w", ONE),
      client.record("w", ONE),
      client.grant("w", "tokens", 1),
      client.deleteLimit("w", "tokens"),
    ]);
    assert.deepEqual(new Set(answers.map(({ status }) => status)), new Set(["unknown"]));
  }
});

test("a given fetch changes no decision, no read and no refusal of a ticketed change", async () => {
  assert.equal((await showing(BUSY, ALLOWED).charge("w", ONE)).status, "allowed");
  assert.equal((await showing(BUSY).check("w", ONE)).status, "busy");
  const client = showing({ ...BUSY, ticket: "7" }, refusal("conflict"));
  assert.equal((await client.deleteLimit("w", "tokens", 3)).status, "conflict");
});

test("a charge whose unseen resend is refused ends unknown, with that as its cause", async () => {
  const replies = [ALLOWED, refusal("unauthorized")];
  const send = async () => Response.json(replies.shift());
  const client = new Client("http://a.invalid", { fetch: () => send().then(send) });
  const { status, cause } = await client.charge("w", ONE);
  assert.deepEqual([status, cause], ["unknown", refusal("unauthorized")]);
  assert.equal((await showing(refusal("no_limit")).check("w", ONE)).status, "no_limit");
});

test("a fetch that keeps answers is told not to", async () => {
  const modes = [];
  const fetch = async (_, { cache }) => {
    modes.push(cache);
    return Response.json(refusal("forbidden"));
  };
  const client = new Client("http://a.invalid", { fetch });
  await Promise.all([client.usage("w"), client.check("w", ONE), client.charge("w", ONE)]);
  assert.deepEqual(new Set(modes), new Set(["no-store"]));
});

test("the global fetch is trusted only on Node.js", async (t) => {
  assert.equal((await scripted(200, BUSY).client.charge("w", ONE)).status, "busy");
  const own = Object.getOwnPropertyDescriptor(globalThis, "navigator");
  const value = { userAgent: "Deno/2.9.10" };
  Object.defineProperty(globalThis, "navigator", { value, configurable: true });
  t.after(() =>
    own ? Object.defineProperty(globalThis, "navigator", own) : delete globalThis.navigator,
  );
  assert.equal((await scripted(200, BUSY).client.charge("w", ONE)).status, "unknown");
});
