import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { recordKey } from "tallyhall";
import { ALLOWED, COMMITTED, LOST, ONE, refusal, scripted } from "./script.js";

test("the record for a voided key is as old as its report", async () => {
  const { client, sent } = scripted(60_000, ALLOWED, LOST, refusal("conflict"), COMMITTED);
  await client.withReservation("w", ONE, { key: "k" }, () => {});
  const [, commit, , record] = sent.map(({ body }) => body);
  assert.equal(record.key, await recordKey("k"));
  assert.equal(record.first_sent_at, commit.first_sent_at);
});

test("a reserve keeps its age when it is followed up, so that it voids no lost key", async () => {
  let answer = LOST;
  const { client, sent } = scripted(300, () => answer);
  await assert.rejects(client.withReservation("w", ONE, {}, () => {}));
  answer = { status: "voided" };
  for (const lost = sent.length; sent.length === lost; ) {
    await sleep(10);
  }
  assert.equal(new Set(sent.map(({ body }) => body.first_sent_at)).size, 1);
});
