// The order of a scope's looks and its extensions' answers, stepped by hand.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../dist/scope.js";
import { ALLOWED, COMMITTED, ONE } from "./script.js";

test("an extension that fails just after a look is repeated once", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const extensions = [];
  const send = async ({ op }) =>
    op === "extend"
      ? new Promise((answer) => extensions.push(answer))
      : { ...(op === "reserve" ? ALLOWED : COMMITTED) };
  const idle = () => new Promise(setImmediate);

  await new Scope({ send }, "w", ONE, { ttlMs: 1_800 }).run(ONE, async () => {
    for (now of [600, 1_200]) {
      t.mock.timers.tick(600);
      await idle();
      assert.equal(extensions.length, 1);
    }
    for (const index of [0, 1]) {
      extensions[index]({ status: "unknown" });
      await idle();
      assert.equal(extensions.length, 2);
    }
  });
});
