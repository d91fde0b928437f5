import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tallyhall";
import { Nodes } from "../dist/nodes.js";
import { ALLOWED, LOST, ONE } from "./script.js";

test("refusals do not lead back to a silent node", (t) => {
  t.mock.method(performance, "now", () => 100);
  const nodes = new Nodes(["http://a", "http://b", "http://c"]);
  const dead = nodes.current;
  nodes.fellSilent(dead, 0);
  for (let turn = 0; turn < 4; turn++) {
    const working = nodes.current;
    nodes.answered(working, { status: "allowed" });
    nodes.answered(working, { status: "moving" });
    nodes.fellSilent(working, 0);
    assert.equal(nodes.current, working);
    nodes.answered(working, { status: "busy" });
    assert.ok(![working, dead].includes(nodes.current));
  }
});

test("a client goes back to its own node only once that is ready", async (t) => {
  let [now, isReady] = [100, false];
  t.mock.method(performance, "now", () => now);
  const asked = [];
  const fetch = async (url) => {
    const { host, pathname } = new URL(url);
    if (pathname === "/health/ready") {
      return new Response("", { status: isReady ? 200 : 503 });
    }
    if (asked.push(host) === 1) {
      throw LOST;
    }
    return Response.json({ workspace: "w", ...ALLOWED });
  };
  const client = new Client(["http://a.invalid", "http://b.invalid"], { fetch });
  for (isReady of [false, true]) {
    for (const pauseMs of [0, 30_000, 0]) {
      now += pauseMs;
      await client.check("w", ONE);
      await new Promise(setImmediate);
    }
    assert.equal(asked.at(-1) === asked[0], isReady);
  }
});

test("a password is sent and never shown", async () => {
  let authorization;
  const fetch = async (_, { headers }) => {
    authorization = headers.get("authorization");
    throw LOST;
  };
  const client = new Client("http://a:s%40cret@b.invalid", { timeoutMs: 200, fetch });
  assert.doesNotMatch((await client.check("w", ONE)).message, /cret/);
  assert.equal(authorization, "Basic YTpzQGNyZXQ=");
  assert.throws(() => new Client("ftp://a:s%40cret@b.invalid"), /"\.\.\.@b.invalid"/);
});
