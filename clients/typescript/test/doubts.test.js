// Which refusals end a call in doubt, from the table that all clients share.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bodyOf, LOST, ONE, scripted, table } from "./script.js";

const ANN = { subject: "ann" };
const ARGUMENTS = {
  charge: ["w", ONE],
  reserve: ["w", ONE],
  record: ["w", ONE],
  check: ["w", ONE],
  commit: ["w", "k"],
  release: ["w", "k"],
  refund: ["w", "k"],
  lookup: ["w", "k"],
  extend: ["w", "k", 1],
  report: ["w", "k", ONE],
  grant: ["w", "tokens", 1],
  grants: ["w", "tokens"],
  take_back: ["w", "tokens", "k"],
  put_limit: ["w", "tokens", { limit: 1, period: "day" }],
  delete_limit: ["w", "tokens"],
  override_limit: ["w", ANN, "tokens", 1],
  override_limits: ["w", [{ ...ANN, name: "tokens", limit: 1 }]],
  members: ["w", "ann"],
  subject_usage: ["w", ANN],
  put_plan: ["w", {}],
  put_workspace: ["w", {}],
  history: ["w", "day"],
  feed: [],
};

for (const [call, ...lists] of table("doubts.csv")) {
  const [binds, inDoubt] = lists.map((list) => list.match(/\w+/g) ?? []);
  const method = call.replace(/_(.)/, (_, letter) => letter.toUpperCase());
  for (const status of [...binds, ...inDoubt]) {
    test(`${call} in doubt, then ${status}`, async () => {
      const ask = async (...earlier) => {
        const { client } = scripted(60_000, ...earlier, bodyOf(call, status));
        return (await client[method](...(ARGUMENTS[call] ?? ["w"]))).status;
      };
      assert.equal(await ask(), status);
      assert.equal(await ask(LOST), binds.includes(status) ? status : "unknown");
    });
  }
}
