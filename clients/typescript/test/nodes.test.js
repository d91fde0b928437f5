import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tallyhall";
import { Batcher } from "../dist/batching/batcher.js";
import { Nodes } from "../dist/nodes.js";
import { ALLOWED, LOST, ONE } from "./script.js";

const URLS = ["http://a", "http://b", "http://c"];

test("refusals do not lead back to a silent node", (t) => {
  t.mock.method(performance, "now", () => 100);
  const nodes = new Nodes(URLS);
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

test("a node is left for refusals only once they match its decisions", (t) => {
  t.mock.method(performance, "now", () => 100);
  const nodes = new Nodes(URLS);
  for (let call = 0; call < 1_099; call++) {
    nodes.answered(nodes.own, { status: call < 1_000 ? "allowed" : "busy" });
  }
  assert.equal(nodes.current, nodes.own);
  nodes.answered(nodes.own, { status: "unknown" });
  assert.notEqual(nodes.current, nodes.own);
});

for (const [op, timeouts] of Object.entries({ charge: [2_250], reserve: [2_250, 2_250] })) {
  test(`a ${op} outlives a short timeout, until its node falls silent`, async (t) => {
    let now = 100_000;
    t.mock.method(performance, "now", () => now);
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const [nodes, sent, heard] = [new Nodes(URLS), [], []];
    const exchange = (request) => new Promise(() => sent.push(request));
    const batcher = new Batcher(nodes, { exchange, headers: {}, logins: new Map() }, 100);
    const call = { op, method: "POST", body: { workspace: "w", key: "k" } };
    const chargeAfter = async (ms) => {
      now += ms;
      t.mock.timers.tick(ms);
      const times = { sendBy: now + 90, deadline: now + 100, timeouts: 0 };
      batcher.add({ call, content: "{}", ...times, end: ({ status }) => heard.push(status) });
      await new Promise(setImmediate);
    };

    await chargeAfter(0);
    await chargeAfter(200);
    assert.deepEqual([heard, sent.map(({ timeoutMs }) => timeoutMs)], [["unknown"], timeouts]);

    await chargeAfter(400);
    assert.ok(!sent.at(-1).url.startsWith(nodes.own));
  });
}

for (const [tripMs, sendByMs] of [
  [40, 50],
  [2_000, 25],
]) {
  test(`a call waits for ${sendByMs} ms of 100 if a round trip takes ${tripMs}`, async (t) => {
    let now = 0;
    t.mock.method(performance, "now", () => now);
    t.mock.timers.enable({ apis: ["setTimeout"] });
    let respond;
    const exchange = () =>
      new Promise((resolve) => {
        respond = resolve;
      });
    const http = { exchange, headers: {}, logins: new Map() };
    const batcher = new Batcher(new Nodes("http://a"), http, 100);
    const call = { op: "check", method: "POST", body: { workspace: "w" } };
    const check = async () => {
      const attempt = { call, content: "{}", sendBy: now + 90, deadline: now + 100, timeouts: 0 };
      batcher.add(Object.assign(attempt, { end: () => {} }));
      await new Promise(setImmediate);
      return Math.round(attempt.sendBy - now);
    };

    for (let trip = 0; trip < 100; trip++) {
      await check();
      now += tripMs;
      respond();
      await new Promise(setImmediate);
    }
    assert.deepEqual([await check(), await check()], [90, sendByMs]);
  });
}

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

test("a client leaves the nodes that ask, and stays with the last", async () => {
  const hosts = [];
  const fetch = async (url) => {
    hosts.push(new URL(url).host);
    const headers = { "Tallyhall-Elsewhere": "true" };
    return Response.json({ workspace: "w", ...ALLOWED }, { headers });
  };
  const client = new Client(URLS, { fetch });
  for (let call = 0; call < 5; call++) {
    assert.equal((await client.check("w", ONE)).status, "allowed");
  }
  assert.deepEqual(hosts.slice(0, 3).sort(), ["a", "b", "c"]);
  assert.deepEqual(hosts.slice(3), [hosts[2], hosts[2]]);
});

test("a node that asked to be left is not probed, but beats a silent one", (t) => {
  let now = 100;
  t.mock.method(performance, "now", () => now);
  const nodes = new Nodes(URLS);
  const [first, second, third] = nodes.urls;
  nodes.askedToLeave(first);
  now += 60_000;
  assert.equal(nodes.beginsProbe(), false);
  nodes.askedToLeave(first);
  nodes.fellSilent(second, now);
  nodes.fellSilent(third, now);
  assert.equal(nodes.current, first);
});

test("the clients that leave one node go to different ones", () => {
  const all = Array.from({ length: 500 }, () => new Nodes(URLS));
  assert.equal(new Set(all.map(({ current, spare }) => current + spare)).size, 6);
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
