// What an impatient client does when a node says that it is full.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { Batcher } from "../dist/batching/batcher.js";
import { Nodes } from "../dist/nodes.js";
import { Resender } from "../dist/resender.js";

const BUSY = JSON.stringify({ status: "busy", message: "busy", retry_after_ms: 200 });

/** A client whose first charge a full node has refused. */
async function refusedOnce(t, timeoutMs = 100) {
  let now = 100_000;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [nodes, sent, heard] = [new Nodes(["http://a", "http://b"]), [], {}];
  const exchange = (request, response) =>
    new Promise((end) => {
      const body = JSON.parse(request.body);
      const keys = (body.requests ?? [body]).map(({ key }) => key);
      const refuse = (full) => {
        response.begin(503, (name) => (name === "tallyhall-full" ? full : ""));
        response.read(BUSY);
        end();
        return new Promise(setImmediate);
      };
      sent.push({ ...request, keys, refuse });
    });
  const batcher = new Batcher(nodes, { exchange, headers: {}, logins: new Map() }, timeoutMs);
  const send = (op, workspace, ...keys) => {
    for (const key of keys) {
      const call = { op, method: "POST", body: { workspace, key } };
      const times = { sendBy: now + timeoutMs - 10, deadline: now + timeoutMs, timeouts: 0 };
      const end = ({ status }) => {
        heard[key] = status;
      };
      batcher.add({ call, content: JSON.stringify(call.body), ...times, end });
    }
    return new Promise(setImmediate);
  };
  const charge = (...named) => send("charge", ...named);
  const pass = (ms) => {
    now += ms;
    t.mock.timers.tick(ms);
  };
  await charge("hot", "first");
  await sent.pop().refuse("2");
  assert.equal(heard.first, "busy");
  return { nodes, sent, heard, send, charge, pass };
}

test("a refused workspace pauses, and then sends its newest calls one batch at a time", async (t) => {
  const { nodes, sent, heard, charge, pass } = await refusedOnce(t);
  await charge("hot", "paused");
  assert.equal(sent.length, 0);

  pass(210);
  await charge("hot", "a", "b", "c");
  pass(20);
  const [{ keys, headers, url }, ...later] = sent;
  assert.deepEqual([heard.paused, keys, later], ["busy", ["c", "b"], []]);
  assert.deepEqual([headers["tallyhall-timeout"], headers["tallyhall-paced"]], ["100", "true"]);
  assert.ok(url.startsWith(nodes.own));
});

test("another workspace does not pause", async (t) => {
  const { sent, charge } = await refusedOnce(t);
  await charge("hot", "paused");
  await charge("quiet", "a", "b", "c");
  assert.deepEqual(
    [sent[0].keys, sent[0].headers["tallyhall-paced"]],
    [["a", "b", "c"], undefined],
  );
});

for (const op of ["report", "extend", "release", "commit"]) {
  test(`nor does a hold's ${op}`, async (t) => {
    const { sent, send } = await refusedOnce(t);
    await send(op, "hot", "held");
    assert.deepEqual([sent[0].keys, sent[0].headers["tallyhall-paced"]], [["held"], undefined]);
  });
}

test("the pace ends once a node does not say so", async (t) => {
  const { sent, charge, pass } = await refusedOnce(t);
  pass(210);
  await charge("hot", "a");
  await sent.pop().refuse("");
  await charge("hot", "b", "c", "d");
  assert.deepEqual(sent[0].keys, ["b", "c", "d"]);
});

test("a patient client keeps no pace", async (t) => {
  const { sent, charge } = await refusedOnce(t, 10_000);
  await charge("hot", "a", "b", "c");
  assert.deepEqual([sent[0].keys.length, sent[0].headers["tallyhall-timeout"]], [3, "10000"]);
});

test("a refusal does not speak for a copy that another node has", async (t) => {
  const responses = [];
  const node = createServer((_, response) => {
    if (responses.push(response) === 2) {
      responses[0].writeHead(503).end(BUSY.replace("200", "60000"));
    }
  });
  t.after(() => node.close().closeAllConnections());
  await once(node.listen(0, "127.0.0.1"), "listening");
  const resender = new Resender(`http://127.0.0.1:${node.address().port}`, {});
  const call = { op: "report", method: "POST", body: { workspace: "w", key: "k" } };
  assert.equal((await resender.send(call, 10_000, () => true)).status, "unknown");
});
