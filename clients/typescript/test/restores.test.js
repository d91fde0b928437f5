import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { recordKey } from "tallyhall";
import {
  ALLOWED,
  agree,
  BUSY,
  COMMITTED,
  LOST,
  ONE,
  refusal,
  scripted,
  useRealClock,
} from "./script.js";

afterEach(useRealClock);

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

test("a record without an answer is not resent once a restore has brought the hold back", async (t) => {
  t.mock.method(console, "error", () => {});
  let answer = ({ key }) => (key === "k" ? refusal("not_found") : BUSY);
  const { client, sent } = scripted(500, ALLOWED, (body) => answer(body));
  await assert.rejects(client.withReservation("w", ONE, { key: "k" }, () => {}));
  const before = sent.length;
  answer = agree;
  await client.close();
  assert.deepEqual([sent[before - 1].op, sent.at(-1).op], ["record", "report"]);
});
