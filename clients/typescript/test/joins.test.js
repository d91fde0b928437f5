// The joining rules, from the table that all clients share.
import assert from "node:assert/strict";
import { scenario } from "./held-node.js";
import { bodyOf, table } from "./script.js";

const FIRST = {
  workspace: "w",
  key: "k",
  tokens: 1,
  subject: "first",
  member: "first",
  labels: { model: "first" },
  firstSentAt: new Date("2027-01-01"),
};
const DIFFERENCES = {
  identical: {},
  record_instead: { call: "record" },
  other_key: { key: "other" },
  other_workspace: { workspace: "elsewhere" },
  other_amounts: { tokens: 2 },
  other_owner: { owner: "other" },
  other_subject: { subject: "other" },
  other_member: { member: "other" },
  other_labels: { labels: { model: "other" } },
  other_ttl: { ttlMs: 2_000 },
  other_first_sent_at: { firstSentAt: new Date("2027-01-02") },
  finish_only: { finishOnly: true },
};

function start(client, { call, workspace, tokens, ...options }) {
  const rest = {
    commit: [options.key, { tokens }],
    release: [options.key],
    lookup: [options.key],
    extend: [options.key, 1_000],
    check: [{ tokens }],
  };
  return client[call](workspace, ...(rest[call] ?? [{ tokens }, options]));
}

for (const row of table("joins.csv")) {
  const [call, second, firstIs, said, outcome] = row;
  scenario(row.join(), async (node) => {
    const make = (difference) => start(node.client, { call, ...FIRST, ...difference });
    const calls = [make({})];
    const requests = firstIs === "sent" ? [await node.next()] : [];
    assert.ok(second in DIFFERENCES);
    calls.push(make(DIFFERENCES[second]));
    if (outcome !== "travels") {
      calls.push(make(DIFFERENCES[second]));
    }
    if (firstIs === "waiting" || outcome === "travels") {
      requests.push(await node.next());
    }
    assert.equal(requests.flatMap((each) => each.calls).length, outcome === "travels" ? 2 : 1);
    if (outcome === "travels") {
      return;
    }
    await node.assertNothingElseWaits();
    const body = bodyOf(call, said);
    requests[0].answer(body);
    if (outcome === "asks_again") {
      const again = await node.next();
      assert.equal(again.calls.length, 1);
      again.answer(body);
    }
    // After `unknown`, each of the three resends finish-only.
    for (let resent = 0; said === "unknown" && resent < 3; ) {
      const again = await node.next();
      assert.ok(again.calls.every((each) => each.finish_only));
      resent += again.calls.length;
      again.answer(body);
    }
    const answers = await Promise.all(calls);
    assert.deepEqual(
      answers.map(({ status }) => status),
      [said, said, said],
    );
    assert.deepEqual([!!answers[0].replayed, !!answers[1].replayed], [false, outcome === "replay"]);
    assert.deepEqual(node.arrived, []);
  });
}
