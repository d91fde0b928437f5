/** Faults that are still open. Each test asserts what is right, and is expected to fail. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { api, open, putLimit, see, shown, useCluster } from "./rig.js";

useCluster(1);

const grant = (workspace, key) =>
  api("POST", `workspaces/${workspace}/limits/tokens/grants`, {
    key,
    amount: 5,
    expires_at: "never",
  });

/** Fails once the fault is mended, so that the test is then moved. */
const isStillMissing = async (text) =>
  assert.ok(!(await shown()).includes(text), `“${text}” is shown now`);

test("expected to fail: credit on a limit that was removed is listed", async () => {
  await putLimit("removed");
  await api("PUT", "workspaces/removed/limits/seats", { limit: 1, period: "lifetime" });
  await grant("removed", "payment");
  await api("DELETE", "workspaces/removed/limits/tokens");
  await open("workspace?workspace=removed");
  await see("Open holds");
  await isStillMissing("payment");
});
