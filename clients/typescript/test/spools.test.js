import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { ALLOWED, agree, BUSY, LOST, REPORTED, refusal, scriptedWith } from "./script.js";

const NINE = { tokens: 9 };

for (const status of ["no_limit", "unauthorized"]) {
  test(`${status} after doubt starts no unchecked work`, async () => {
    const unchecked = { atMost: NINE, spool() {} };
    const { client } = scriptedWith({ unchecked }, 60_000, LOST, refusal(status));
    const scope = client.withReservation("w", NINE, { uncheckedAfterMs: 60_000 }, assert.fail);
    await assert.rejects(scope, { name: "RefusedError" });
  });
}

test("growth outlasts the wait if the cap has no room", async () => {
  const grows = (body) => (body.hold ? { ...REPORTED, grown: true } : agree(body));
  const unchecked = { atMost: { tokens: 0 }, spool() {} };
  const away = { ...BUSY, retry_after_ms: 1e7 };
  const { client, reports } = scriptedWith({ unchecked }, 60_000, ALLOWED, away, grows);
  await client.withStreamReservation("w", NINE, { growBy: NINE, uncheckedAfterMs: 8_000 }, (hold) =>
    hold
      .until(ReadableStream.from([1, 2]), () => hold.use("tokens", 10))
      .pipeTo(new WritableStream()),
  );
  assert.deepEqual(reports(true), [20]);
});

test("a close hands no estimate to the spool", async () => {
  const kept = new Set();
  const spool = (bill) => kept.add(JSON.parse(bill).amounts.tokens);
  const away = { ...BUSY, retry_after_ms: 1e7 };
  const { client } = scriptedWith({ unchecked: { atMost: NINE, spool } }, 60_000, away);
  await client.withStreamReservation("w", NINE, { uncheckedAfterMs: 8_000 }, async (hold) => {
    hold.use("tokens", 2);
    hold.estimate({ tokens: 7 });
    await client.close();
    assert.deepEqual([...kept], [2]);
    hold.set({ tokens: 4 });
  });
  assert.deepEqual([...kept], [2, 4]);
});

test("an exit logs a bill that an async spool has not taken", () => {
  const program = `
    import { ALLOWED, scriptedWith } from "${new URL("script.js", import.meta.url)}";
    const unchecked = { atMost: { tokens: 9 }, spool: async () => {} };
    const { client } = scriptedWith({ unchecked }, 60_000, ALLOWED);
    await client.withStreamReservation("w", { tokens: 9 }, { uncheckedAfterMs: 60_000 }, (hold) => {
      hold.estimate({ tokens: 7 });
      process.exit();
    });`;
  const { stderr } = spawnSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.match(String(stderr), /gave up on.*"tokens":7/);
});
