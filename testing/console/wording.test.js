/** What the console says must be the whole truth, where a part of it would mislead. */
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { api, open, page, putLimit, screenshot, see, shown, signal, useCluster } from "./rig.js";

useCluster(1);
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto("about:blank");
});

const press = (name) => page.getByRole("button", { name, exact: true }).click();
const row = (text) => page.locator("tbody tr", { hasText: text }).first().innerText();
const grant = (workspace, name, body) =>
  api("POST", `workspaces/${workspace}/limits/${name}/grants`, body);

async function reviewPlan(workspace, plan) {
  await open(`workspace?workspace=${workspace}`);
  await press("Change plan");
  await page.getByRole("dialog").getByLabel("Plan").selectOption(plan);
  await press("Review");
  return page.getByRole("dialog").getByRole("listitem").allInnerTexts();
}

const MONTHLY = {
  tokens: { limit: 1_000, period: "month" },
  images: { limit: 5, period: "month" },
  calls: { limit: 9, period: "month" },
};

test("names all that a change of plan does, and the cluster then does that", async () => {
  await api("PUT", "plans/monthly", { limits: MONTHLY });
  await api("PUT", "plans/daily", {
    limits: {
      tokens: { limit: 500, period: "day" },
      each: { limit: 20, period: "day", meter: "tokens", per: "subject" },
      calls: MONTHLY.calls,
    },
  });
  await api("PUT", "workspaces/moving", { plan: "monthly" });
  await api("PUT", "workspaces/moving/limits/own", { limit: 3, period: "year" });
  await grant("moving", "images", { key: "paid", amount: 40, expires_at: "never" });
  await grant("moving", "tokens", { key: "paid", amount: 70, expires_at: "never" });
  await grant("moving", "tokens", { key: "gift", amount: 5 });
  assert.deepEqual(await reviewPlan("moving", "daily"), [
    "It gains “each”: 20 tokens every day, for each subject.",
    "“tokens” goes from 1,000 tokens every month to 500 tokens every day. Its usage so far does not carry over. Of the 75 that its grants have left, credit moves along, and grants for this period alone end.",
    "It loses “images”: 5 images every month. The 40 left of its grants can then not be spent.",
    "It keeps “own”, which is not from its plan.",
    "Calls for “images” will be refused, for want of a limit.",
    "Calls for “tokens” will be refused unless they name a subject.",
  ]);
  await screenshot("plan-review");
  await press("Confirm");
  await see("is now on the plan");

  const { usage } = await api("GET", "workspaces/moving/usage");
  assert.deepEqual(Object.fromEntries(usage.map(({ name, limit }) => [name, limit])), {
    calls: 9,
    own: 3,
    tokens: 570,
  });
  await api("POST", "check", { workspace: "moving", amounts: { images: 1 } }, 404);
  await api("POST", "charge", { workspace: "moving", key: "k", amounts: { tokens: 1 } }, 400);
});

test("finds no change where the workspace's own calendar outranks the plan's", async () => {
  const limits = {
    ...MONTHLY,
    ever: { limit: 1, period: "lifetime" },
    rate: { limit: 1, period: "minute", sliding: true },
    streams: { limit: 1, period: "concurrent" },
  };
  await api("PUT", "plans/every-kind", { limits });
  const calendar = { time_zone: "Europe/Paris", anchor: "2026-01-15T00:00:00Z" };
  await api("PUT", "workspaces/paris", { plan: "every-kind", ...calendar });
  assert.deepEqual(await reviewPlan("paris", "every-kind"), ["Its limits stay as they are."]);
});

test("does not claim to know the limits of a plan that has been edited since", async () => {
  await api("PUT", "workspaces/behind", { plan: "monthly" });
  await api("PUT", "plans/monthly", { limits: { tokens: MONTHLY.tokens, calls: MONTHLY.calls } });
  assert.deepEqual(await reviewPlan("behind", "monthly"), [
    "It loses “images”, if that came from “monthly”: 5 images every month.",
    "Calls for “images” may be refused, for want of a limit.",
  ]);
});

test("says that a grant under a hold is taken back too", async () => {
  await api("PUT", "workspaces/held/limits/tokens", { limit: 0, period: "lifetime" });
  await grant("held", "tokens", { key: "pay-1", amount: 500, expires_at: "never" });
  const hold = { workspace: "held", key: "job" };
  await api("POST", "reserve", { ...hold, amounts: { tokens: 500 }, ttl_ms: 3_600_000 });
  await open("workspace?workspace=held");
  await press("Take back pay-1");
  await see("Take back the 500 left");
  await press("Confirm");
  await see("The grant is taken back. Open holds have 500 of it");
  await screenshot("take-back");
  await api("POST", "release", hold);
  assert.equal((await api("GET", "workspaces/held/usage")).usage[0].remaining, 0);
});

test("ranks subjects by what is left after refunds, and explains a larger size", async () => {
  const each = { limit: 20_000, period: "year", meter: "tokens", per: "subject" };
  await api("PUT", "workspaces/team/limits/each", each);
  for (const [subject, tokens] of Object.entries({ ann: 9_000, bob: 4_000 })) {
    await api("POST", "charge", { workspace: "team", key: subject, subject, amounts: { tokens } });
  }
  await api("POST", "refund", { workspace: "team", key: "ann" });
  await open("subject?workspace=team");
  await see("bob");
  assert.deepEqual(await page.locator("tbody a").allInnerTexts(), ["bob", "ann"]);
  assert.match(await row("ann"), /29,000\s+with any room from refunds.*\s9,000$/s);
  assert.deepEqual(
    await page.locator("meter").evaluateAll((all) => all.map((it) => it.value)),
    [4_000, 0],
  );
  await screenshot("ranking");
});

test("says when the plot was read", async () => {
  await putLimit("plotted");
  await api("PUT", "workspaces/plotted", { itemise: true });
  await api("POST", "charge", { workspace: "plotted", key: "k", amounts: { tokens: 1_905 } });
  await open("workspace?workspace=plotted");
  await see("1,905 tokens");
  assert.match(await shown(), /Read at \d\d:\d\d:\d\d UTC, and again every 10 s, so it may lag/);
});

test("shows what paid for an ended period", async () => {
  const anchor = new Date(Date.now() + 15_000).toISOString();
  const limit = "workspaces/prepaid/limits/images";
  await api("PUT", limit, { limit: 10, period: "day", anchor, alert_below: 5 });
  await api("POST", `${limit}/grants`, { key: "paid", amount: 100, expires_at: "never" });
  const charged = await api("POST", "charge", {
    workspace: "prepaid",
    key: "k",
    amounts: { images: 40 },
  });
  const read = `workspaces/prepaid/usage?at=${charged.decided_at}`;
  assert.ok(Date.parse(charged.decided_at) < Date.parse(anchor), "the charge came in time");
  while (!(await api("GET", read)).usage[0].final) await page.waitForTimeout(200);

  await open("workspace?workspace=prepaid");
  await see("alerts below 5 left");
  await see("Credit left");
  assert.match(await shown(), /40\s+0\s+0\s+0\s+10\s+0\s+30\s+0\s+70\s+yes/);
});

test("shows what a deleted workspace used, and calls it deleted in every view", async () => {
  await api("PUT", "workspaces/gone/limits/tokens", { limit: 1_000, period: "year" });
  const endsAt = Date.now() + 15_000;
  const anchor = new Date(endsAt).toISOString();
  await api("PUT", "workspaces/gone/limits/images", { limit: 50, period: "day", anchor });
  await api("POST", "charge", {
    workspace: "gone",
    key: "k",
    amounts: { tokens: 777, images: 31 },
  });
  await api("DELETE", "workspaces/gone");
  await open("workspace?search=gone");
  await page.getByRole("link", { name: "gone" }).click();
  await see("what it used is still invoiced");
  assert.match(await row("tokens"), /\s777\s.*not yet/s);
  await page.locator("tbody tr", { hasText: /images.*31.*yes/ }).waitFor();
  await screenshot("deleted");

  for (const view of ["subject", "keyspace"]) {
    await open(`${view}?workspace=gone`);
    await page.getByRole("link", { name: "See what it used" }).waitFor();
    assert.doesNotMatch(await shown(), /spelling/);
  }
  await open("key?workspace=gone&key=k");
  await see("Charged once");
  await open("key?workspace=gone&key=other");
  await see("Nothing is recorded under “other” in “gone”");
});

test("gives the work that an open hold has reported", async () => {
  await putLimit("streaming");
  const hold = { workspace: "streaming", key: "job", ttl_ms: 3_600_000 };
  await api("POST", "reserve", { ...hold, amounts: { tokens: 500 } });
  await api("POST", "report", { ...hold, amounts: { tokens: 800 } });
  await open("key?workspace=streaming&key=job");
  await see("500 tokens are held. Its work has reported 800 tokens, which will be charged");
  await screenshot("reported");
});

test("never counts a read of the list that has not ended as a refresh", async () => {
  await open("workspace");
  await see("streaming");
  let pausedAt;
  await page.route("**/v1/workspaces?*", (route) => {
    pausedAt ??= new Date().toISOString().slice(11, 19);
    signal("SIGSTOP", 0);
    return route.continue();
  });
  try {
    await see("Out of date since");
    const since = /Out of date since (\S+)/.exec(await shown())[1];
    const secondsOf = (time) => Date.parse(`1970-01-01T${time}Z`) / 1_000;
    const earlierBy = (secondsOf(pausedAt) - secondsOf(since) + 86_400) % 86_400;
    assert.ok(earlierBy < 3_600, `current until ${since}, though paused at ${pausedAt}`);
    await screenshot("paused");
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    signal("SIGCONT", 0);
  }
});
