import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { recordKey } from "tallyhall";
import { ALLOWED, COMMITTED, ONE, scripted, startOfLogged, withCode } from "./script.js";

test("work on a meter that lost its limit is logged", async (t) => {
  const logged = t.mock.method(console, "error", () => {});
  const noLimit = { status: "no_limit", message: "the workspace has no limit on the meter images" };
  const { client, sent } = scripted(60_000, ALLOWED, { status: "expired" }, noLimit, COMMITTED);
  await client.withReservation("w", { tokens: 9, images: 2 }, { key: "k" }, () => {});
  const { key, amounts } = sent.at(-1).body;
  assert.deepEqual([key, amounts], [await recordKey("k"), { tokens: 9 }]);
  const bill = {
    call: "record",
    workspace: "w",
    key: await recordKey(key),
    amounts: { images: 2 },
  };
  assert.ok(logged.mock.calls[0].arguments[0].includes(startOfLogged(bill)));
});

test("work is recorded if a restored cluster lacks its hold", async () => {
  const unknownKey = { status: "not_found", message: "no" };
  const { client, sent } = scripted(60_000, ALLOWED, unknownKey, COMMITTED);
  await client.withReservation("w", ONE, { key: "k" }, () => {});
  assert.equal(sent.at(-1).body.key, await recordKey("k"));
});

test("a resent commit that is not found does not become a record", async (t) => {
  const logged = new Promise((resolve) => t.mock.method(console, "error", resolve));
  let answer = { status: "busy", message: "down" };
  const { client, sent } = scripted(100, ALLOWED, () => answer);
  await assert.rejects(client.withReservation("w", ONE, { key: "k" }, () => {}));
  answer = { status: "not_found", message: "no" };
  const keepAlive = setInterval(() => {}, 1_000);
  assert.match(await logged, /"call":"commit"/);
  clearInterval(keepAlive);
  assert.ok(sent.every(({ op }) => op !== "record"));
});

test("a commit keeps its age in the background, so that a restore cannot make it new", async () => {
  const { client, sent } = scripted(100, ALLOWED, { status: "busy", message: "down" });
  await assert.rejects(client.withReservation("w", ONE, {}, () => {}));
  await assert.rejects(client.close());
  const ages = sent.filter(({ op }) => op === "commit").map(({ body }) => body.first_sent_at);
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
  const bill = {
    call: "record",
    workspace: "w",
    key: await recordKey("k"),
    amounts: { tokens: 2 },
  };
  assert.ok(String(stderr).includes(startOfLogged(bill)), String(stderr));
});

// A known issue: once the work is logged this fails, and should demand that.
test("expected to fail: an exit names the work of a worker thread", () => {
  const work = `
    import { parentPort } from "node:worker_threads";
    import { ALLOWED, scripted } from "${new URL("script.js", import.meta.url)}";
    const { client } = scripted(60_000, ALLOWED);
    client.withStreamReservation("w", { tokens: 9 }, { key: "k" }, (hold) => {
      hold.use("tokens", 2);
      parentPort.postMessage("counted");
      return new Promise((end) => setTimeout(end, 600_000));
    });`;
  const program = `
    import { Worker } from "node:worker_threads";
    const worker = new Worker(new URL("data:text/javascript,${encodeURIComponent(work)}"));
    worker.on("message", () => process.exit(42));`;
  const { status, stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.equal(status, 42, String(stderr));
  assert.doesNotMatch(String(stderr), /"key":"k"/);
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
  assert.equal(new Set(String(stderr).match(/"key":"k\d"/g)).size, 8);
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
  test(`a commit is resent after "${message}"`, async () => {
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
