/** The review of a change says what will happen, and its outcome is always shown. */
import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { api, open, page, see, shown, useCluster } from "./rig.js";

useCluster(1);
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto("about:blank");
});

const press = (name) => page.getByRole("button", { name, exact: true }).click();
const put = (workspace, body) => api("PUT", `workspaces/${workspace}`, body);
const users = { limit: 2_000, meter: "tokens", per: "subject" };

beforeEach(async () => {
  const limitsBy = (period) => ({ tokens: { limit: 1_000, period }, users: { ...users, period } });
  await api("PUT", "plans/lasting", { limits: limitsBy("lifetime") });
  await api("PUT", "plans/yearly", { itemise: true, limits: limitsBy("year") });
});

async function review(workspace, plan) {
  await open(`workspace?workspace=${workspace}`);
  await press("Change plan");
  await page.getByRole("dialog").getByLabel("Plan").selectOption(plan);
  await press("Review");
  return page.getByRole("dialog").innerText();
}

test("says that overrides end, and that a limit may go on from earlier", async () => {
  await put("returning", { plan: "lasting" });
  const work = { workspace: "returning", subject: "ann", key: "k", amounts: { tokens: 1_000 } };
  await api("POST", "charge", work);
  assert.match(await review("returning", "yearly"), /Every subject's override of it ends/);
  await press("Confirm");
  await see("is now on the plan");
  await page.reload();
  assert.match(await review("returning", "lasting"), /another limit named “tokens”/);
});

test("promises itemising only where the workspace's own setting may not outrank it", async () => {
  await put("follows", { plan: "lasting" });
  assert.match(await review("follows", "yearly"), /will be itemised, unless/);
  await put("own", { plan: "yearly", itemise: false });
  await page.goto("about:blank");
  assert.doesNotMatch(await review("own", "lasting"), /itemis/);
});

test("refuses a change of plan if a limit was resized since its review", async () => {
  await put("resized", { plan: "lasting" });
  await review("resized", "yearly");
  await api("PUT", "workspaces/resized/limits/tokens", { limit: 900_000, period: "lifetime" });
  await press("Confirm");
  await see("Nothing was changed.");
  assert.equal((await api("GET", "workspaces/resized/limits/tokens")).limit, 900_000);
});

test("refuses it too if that resize comes just before its own request", async () => {
  await put("raced", { plan: "lasting" });
  await review("raced", "yearly");
  await page.route("**/workspaces/raced", async (route) => {
    if (route.request().method() === "PUT") {
      await api("PUT", "workspaces/raced/limits/tokens", { limit: 900_000, period: "lifetime" });
    }
    await route.continue();
  });
  await press("Confirm");
  await page.getByText(/Nothing was changed|is now on the plan/).waitFor();
  assert.match(await shown(), /Somebody else has changed it/);
  assert.equal((await api("GET", "workspaces/raced/limits/tokens")).limit, 900_000);
});

test("changes a plan although a node of 0.8.0 refuses that guard", async () => {
  await put("upgrading", { plan: "lasting" });
  await review("upgrading", "yearly");
  await page.route("**/workspaces/upgrading", (route) =>
    route.request().postData()?.includes("if_limits")
      ? route.fulfill({ status: 400, json: { status: "invalid", message: "unknown field" } })
      : route.continue(),
  );
  await press("Confirm");
  await see("is now on the plan");
});

test("names a scheduled suspension, on the page and before it is cancelled", async () => {
  await put("leaving", { plan: "lasting" });
  await put("leaving", { plan: "yearly", suspended: true, from: "2099-01-01T00:00:00Z" });
  assert.match(await review("leaving", "lasting"), /suspends the workspace waits, and all/);
  assert.match(await shown(), /suspends the workspace waits for 2099/);
});

test("shows the outcome of a change whose dialog was closed under way", async () => {
  await put("closing", { plan: "lasting" });
  await review("closing", "yearly");
  await page.route("**/workspaces/closing", async (route) => {
    if (route.request().method() === "PUT") {
      await page.evaluate(() => document.querySelector("dialog").close());
      await page.getByRole("dialog", { includeHidden: true }).waitFor({ state: "detached" });
    }
    await route.continue();
  });
  await press("Confirm");
  await see("is now on the plan");
});

test("says that a hold is on its subject's own limit, and opens a period by its time", async () => {
  await api("PUT", "workspaces/holding/limits/users", { ...users, period: "lifetime" });
  const hold = { workspace: "holding", subject: "ann", key: "h", amounts: { tokens: 2_000 } };
  await api("POST", "reserve", { ...hold, ttl_ms: 3_600_000 });
  await api("PUT", "workspaces/holding/limits/calls", { limit: 9, period: "minute" });
  const call = { workspace: "holding", key: "c", amounts: { calls: 7 } };
  const at = (await api("POST", "charge", call)).decided_at;
  await open(`workspace?workspace=holding&day=${at.slice(0, 10)}&time=${at.slice(11, 16)}`);
  await see("on its subject's own users");
  await see("not among its last 40 periods");
  assert.match(await shown(), /Any past period.*calls.*\s7\s/s);
});
