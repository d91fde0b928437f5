import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { afterEach, test } from "node:test";
import { Client, recordKey } from "tallyhall";
import {
  ALLOWED,
  agree,
  COMMITTED,
  GONE,
  ONE,
  refusal,
  scripted,
  startOfLogged,
  useRealClock,
  withCode,
} from "./script.js";

afterEach(useRealClock);

const NO_LIMIT = { ...refusal("no_limit"), meter: "images" };
const BOTH = { tokens: 9, images: 2 };

test("a report leaves out a meter that lost its limit", async (t) => {
  const log = t.mock.method(console, "error", () => {}).mock;
  const { client, sent } = scripted(60_000, ALLOWED, NO_LIMIT, agree);
  await client.withReservation("w", BOTH, { key: "k" }, () => {});
  assert.deepEqual(sent.at(-1).body.amounts, { tokens: 9, images: 0 });
  const bill = { call: "report", workspace: "w", key: "k", amounts: BOTH };
  assert.ok(log.calls[0].arguments[0].includes(startOfLogged(bill)));
});

test("a record leaves out a meter that lost its limit", async (t) => {
  const log = t.mock.method(console, "error", () => {}).mock;
  const { client, sent } = scripted(60_000, ALLOWED, GONE, NO_LIMIT, agree);
  await client.withReservation("w", BOTH, { key: "k" }, () => {});
  const { key, amounts } = sent.at(-1).body;
  assert.deepEqual([key, amounts], [await recordKey("k"), { tokens: 9 }]);
  const rest = /"call":"record","workspace":"w","key":"[-\da-f]{36}","amounts":{"images":2}/;
  assert.match(log.calls[0].arguments[0], rest);
});

test("an empty cluster leaves the report as the bill, since a backup may have its hold", async (t) => {
  const log = t.mock.method(console, "error", () => {}).mock;
  const { client } = scripted(60_000, ALLOWED, refusal("not_found"), NO_LIMIT);
  await assert.rejects(client.withReservation("w", { images: 2 }, { key: "k" }, () => {}));
  const bill = { call: "report", workspace: "w", key: "k", amounts: { images: 2 } };
  assert.ok(log.calls[0].arguments[0].includes(startOfLogged(bill)));
});

test("a scope understands the refusals of a fetch that may resend", async () => {
  const replies = [ALLOWED, refusal("not_found"), COMMITTED];
  const fetch = async (_, { body }) => {
    const { workspace, key } = JSON.parse(body);
    return Response.json({ workspace, key, ...replies.shift() });
  };
  const client = new Client("http://a.invalid", { fetch });
  const hold = await client.withReservation("w", ONE, { key: "k" }, (open) => open);
  assert.equal(hold.settlement.key, await recordKey("k"));
});

test("work is recorded if a restored cluster lacks its hold", async () => {
  const unknownKey = { status: "not_found", message: "no" };
  const { client, sent } = scripted(60_000, ALLOWED, unknownKey, COMMITTED);
  await client.withReservation("w", ONE, { key: "k" }, () => {});
  assert.equal(sent.at(-1).body.key, await recordKey("k"));
});

test("a resent report that is not found does not become a record", async (t) => {
  const logged = new Promise((resolve) =>
    t.mock.method(console, "error", (line) => line.includes("gave up") && resolve(line)),
  );
  let answer = { status: "busy", message: "down" };
  const { client, sent } = scripted(100, ALLOWED, () => answer);
  await assert.rejects(client.withReservation("w", ONE, { key: "k" }, () => {}));
  answer = { status: "not_found", message: "no" };
  const keepAlive = setInterval(() => {}, 1_000);
  assert.match(await logged, /gave up.*"call":"report"/);
  clearInterval(keepAlive);
  assert.ok(sent.every(({ op }) => op !== "record"));
});

test("a report keeps its age in the background, so that a restore cannot make it new", async () => {
  const { client, sent } = scripted(100, ALLOWED, { status: "busy", message: "down" });
  await assert.rejects(client.withReservation("w", ONE, {}, () => {}));
  await assert.rejects(client.close());
  const ages = sent.filter(({ op }) => op === "report").map(({ body }) => body.first_sent_at);
  assert.equal(new Set(ages).size, 1);
  assert.ok(ages[0]);
});

test("an exit names the work that was counted after closing", async () => {
  const program = `
    import { ALLOWED, COMMITTED, scripted } from "${new URL("script.js", import.meta.url)}";
    const { client } = scripted(60_000, ALLOWED, COMMITTED);
    await client.withStreamReservation("w", { tokens: 9 }, { key: "k" }, async (hold) => {
      await client.close();
      hold.use("tokens", 2);
      process.exit();
    });`;
  const { stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program]);
  const bill = { call: "report", workspace: "w", key: "k", amounts: { tokens: 2 } };
  assert.ok(String(stderr).includes(startOfLogged(bill)), String(stderr));
});

for (const ending of ["exit()", "kill(process.pid)"]) {
  test(`a close leaves estimates to process.${ending}, which bills them`, (t) =>
    billsEstimatesAt(ending, "hold.estimate({ tokens: 7 }); await client.close();", t));
  test(`process.${ending} bills estimates that began after the close`, (t) =>
    billsEstimatesAt(ending, "await client.close(); hold.estimate({ tokens: 7 });", t));
}

async function billsEstimatesAt(ending, work, t) {
  const reports = [];
  const node = createServer(async (request, response) => {
    const body = JSON.parse(await text(request));
    const answers = (body.requests ?? [body]).map(({ workspace, key, ...call }) => {
      reports.push(...(call.owner ? [] : [[call.amounts.tokens, call.final === true]]));
      return { workspace, key, ...(call.owner ? ALLOWED : agree(call)) };
    });
    response.end(JSON.stringify(body.requests ? { answers } : answers[0]));
  });
  await once(node.listen(0, "127.0.0.1"), "listening");
  t.after(() => node.close());
  const program = `
    import { Client } from "${new URL("../dist/index.js", import.meta.url)}";
    const client = new Client("http://127.0.0.1:${node.address().port}", { timeoutMs: 60_000 });
    await client.withStreamReservation("w", { tokens: 9 }, {}, async (hold) => {
      ${work}
      process.${ending};
      await new Promise((resolve) => setTimeout(resolve, 60_000));
    });`;
  const child = spawn(process.execPath, ["--input-type=module", "-e", program]);
  assert.equal(await text(child.stderr), "");
  assert.deepEqual(reports.at(-1), [7, true]);
  assert.ok(reports.slice(0, -1).every(([tokens]) => tokens === 0));
}

test("the work of a worker thread is reported before the thread is ended", () => {
  const work = `
    import { parentPort } from "node:worker_threads";
    import { ALLOWED, agree, scripted } from "${new URL("script.js", import.meta.url)}";
    const { client } = scripted(60_000, ALLOWED, (body) => {
      parentPort.postMessage(body.amounts?.tokens);
      return agree(body);
    });
    client.withStreamReservation("w", { tokens: 99 }, { ttlMs: 600000 }, (hold) => {
      hold.use("tokens", 42);
      return new Promise((end) => setTimeout(end, 30_000));
    }).finally(() => process.exit());
    setTimeout(() => process.exit(), 20_000);`;
  const program = `
    import { Worker } from "node:worker_threads";
    const worker = new Worker(new URL("data:text/javascript,${encodeURIComponent(work)}"));
    worker.on("message", process.exit);`;
  const { status, stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.equal(status, 42, String(stderr));
});

test("a program that has nothing left to run bills its open scopes", () => {
  const program = `
    import { ALLOWED, agree, scripted } from "${new URL("script.js", import.meta.url)}";
    const { client, reports } = scripted(60_000, ALLOWED, agree);
    client.withStreamReservation("w", { tokens: 9 }, {}, (hold) => {
      return new Promise(() => hold.use("tokens", 2));
    });
    process.on("exit", () => console.log(JSON.stringify(reports(true))));`;
  const { stdout, stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.deepEqual([String(stdout), String(stderr)], ["[2]\n", ""]);
});

test("a program that has nothing left to run tries its delayed bills again", () => {
  const program = `
    import { ALLOWED, BUSY, agree, scripted } from "${new URL("script.js", import.meta.url)}";
    let [answer, hold] = [() => BUSY];
    const { client } = scripted(1_000, ALLOWED, (body) => answer(body));
    await client.withReservation("w", { tokens: 9 }, {}, (open) => (hold = open)).catch(() => {});
    console.log(hold.settlement.status);
    answer = agree;
    process.on("exit", () => console.log(hold.settlement.status));`;
  const { stdout } = spawnSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.equal(String(stdout), "unknown\ncommitted\n");
});

test("a program that ends in an outage exits, though its resends overlap", () => {
  const program = `
    import { setTimeout as sleep } from "node:timers/promises";
    import { ALLOWED, scripted } from "${new URL("script.js", import.meta.url)}";
    await Promise.allSettled(Array.from({ length: 8 }, (_, n) => {
      const { client } = scripted(1_500, ALLOWED, { status: "busy", message: "down" });
      return client.withReservation("w", { tokens: 9 }, { key: "k" + n }, () => sleep(300 * n));
    }));`;
  const { status, stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program], {
    timeout: 60_000,
  });
  assert.equal(status, 0);
  assert.equal(new Set(String(stderr).match(/gave up.*?"key":"k\d"/g)).size, 8);
});

test("an exit names all work even if the pipe of its log is full", async () => {
  const scopes = 2_000;
  const program = `
    import { ALLOWED, scripted } from "${new URL("script.js", import.meta.url)}";
    await Promise.all(Array.from({ length: ${scopes} }, (_, n) => new Promise((counted) => {
      const { client } = scripted(60_000, ALLOWED);
      client.withStreamReservation("w", { tokens: 9 }, { key: "k" + n }, (hold) => {
        counted(hold.use("tokens", 2));
        return new Promise(() => {});
      });
    })));
    while (process.stderr.writableLength === 0) console.error("x".repeat(10_000));
    console.log("full");
    process.exit();`;
  const app = spawn(process.execPath, ["--input-type=module", "-e", program]);
  await once(app.stdout, "data");
  const keys = (await text(app.stderr)).match(/"key":"k\d+"/g);
  assert.equal(new Set(keys).size, scopes);
});

for (const [code, message] of [
  [400, "the body ended early"],
  [408, "too slow"],
]) {
  test(`a report is resent after "${message}"`, async () => {
    const cut = withCode(code, { status: "invalid", message });
    const { client, sent } = scripted(60_000, ALLOWED, cut, COMMITTED);
    await client.withReservation("w", ONE, {}, () => {});
    assert.equal(sent.length, 3);
  });
}

test("work does not start on a hold that expired on the way", async () => {
  const late = () => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
    return ALLOWED;
  };
  const { client } = scripted(60_000, late, { status: "expired" });
  await assert.rejects(
    client.withReservation("w", ONE, { ttlMs: 10 }, assert.fail),
    /already ended/,
  );
});
