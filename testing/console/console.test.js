import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import {
  api,
  figure,
  ORIGIN,
  open,
  page,
  putLimit,
  screenshot,
  see,
  shown,
  signal,
  useCluster,
  useToken,
} from "./rig.js";

const HOSTILE = "<img src=x onerror=alert(1)>/é?#";

useCluster(3);

test("lists the nodes and their health", async () => {
  await open("nodes");
  await see("3 of 3");
  assert.equal(await page.locator("tbody .up").count(), 3);
});

test("shows a split as it happens", async () => {
  await putLimit("hot");
  await open("keyspace");
  await see("ranges in key order");
  const bars = await page.locator("rect").count();
  await api("POST", "admin/split", { workspace: "hot", ways: 8 });
  await see("split into");
  await page
    .locator("rect")
    .nth(bars + 6)
    .waitFor({ state: "attached" });
  assert.ok((await page.locator("rect").count()) >= bars + 7);
});

test("shows a subject's usage, and whose a key is", async () => {
  const each = { limit: 5_000, period: "lifetime", per: "subject" };
  await api("PUT", "workspaces/teams/limits/tokens", each);
  const charge = { workspace: "teams", subject: HOSTILE, key: "a", amounts: { tokens: 1_400 } };
  await api("POST", "charge", charge);
  await open("workspace?workspace=teams");
  await page.getByRole("link", { name: "Usage by subject" }).click();
  await page.getByRole("link", { name: HOSTILE }).click();
  await see("Usage of");
  await see("3,600");

  await open("key?workspace=teams&key=a");
  await see(HOSTILE);
  assert.equal(await page.locator("img").count(), 0);
});

test("shows a workspace's usage, allotments and holds, with its text kept as text", async () => {
  await putLimit(HOSTILE);
  await api("POST", "admin/split", { workspace: HOSTILE, ways: 4 });
  await api("POST", "charge", { workspace: HOSTILE, key: "a", amounts: { tokens: 1_400 } });
  await api("POST", "reserve", {
    workspace: HOSTILE,
    key: HOSTILE,
    amounts: { tokens: 600 },
    ttl_ms: 3_600_000,
  });
  await open("workspace");
  await page.getByRole("link", { name: HOSTILE }).click();
  await see("98,000");
  await see("Allotments by range");
  assert.equal(await page.locator("table").nth(2).locator("tbody tr").count(), 4);

  await page.getByRole("link", { name: HOSTILE }).click();
  await see("Not charged yet: 600 tokens are held.");
  assert.equal(await page.locator("img").count(), 0);
});

test("shows a split of the workspace that the keyspace is filtered by", async () => {
  await putLimit("filtered");
  await open("keyspace?workspace=filtered");
  await see("1 range in key order");
  await api("POST", "admin/split", { workspace: "filtered", ways: 4 });
  await see("split into");
});

test("shows usage while the lists of a split workspace are still being read", async () => {
  let release;
  const released = new Promise((resolve) => {
    release = resolve;
  });
  await page.route("**/filtered/allotments*", (route) => released.then(() => route.continue()));
  await open("workspace?workspace=filtered");
  await page.getByRole("cell", { name: "100,000" }).first().waitFor();
  release();
  await see("is home");
  await page.unrouteAll({ behavior: "wait" });
});

test("keeps a look-up's answer when the grants cannot be read", async () => {
  await api("POST", "charge", { workspace: "filtered", key: "k", amounts: { tokens: 7 } });
  const busy = { status: 503, json: { status: "busy" } };
  await page.route("**/grants?*", (route) => route.fulfill(busy));
  await open("key?workspace=filtered&key=k");
  await see("Charged once: 7 tokens.");
  await see("Grants under this key could not be looked up.");
  await open("key?workspace=filtered&key=other");
  await see("Not known");
  await page.unrouteAll({ behavior: "wait" });
});

test("does not guess at another workspace, or doubt a key that cannot exist", async () => {
  await putLimit("filtered ");
  await open("key?workspace=filtered+&key=k");
  await see("Nothing is recorded under “k” in “filtered ”.");
  await open(`key?workspace=filtered&key=${"k".repeat(256)}`);
  await see("No such key can exist");
});

test("keeps a name that climbs above the root out of the path", async () => {
  await putLimit("../../..");
  await page.route(/workspaces\/\.\./, (route) => route.fulfill({ status: 400, body: "nginx" }));
  await open("workspace?workspace=../../..");
  await see("Allotments by range");
  await page.unrouteAll({ behavior: "wait" });
});

test("lets a name of one space be clicked, and rounds no hold up to the whole limit", async () => {
  await putLimit(" ");
  const hold = { workspace: " ", key: "most", amounts: { tokens: 99_999 }, ttl_ms: 3_600_000 };
  await api("POST", "reserve", hold);
  await open("workspace");
  await page.locator('a[href="#workspace?workspace=+"]').click();
  await see("99.9%");
});

test("counts the nodes that its list shows down, even if they died after the totals", async () => {
  const { nodes } = await api("GET", "admin/nodes");
  nodes[1] = { ...nodes[1], state: "down", replicas: 0 };
  await page.route("**/v1/admin/nodes", (route) =>
    route.fulfill({ json: { status: "ok", nodes } }),
  );
  await open("nodes");
  await see("2 of 3");
  assert.equal(await page.locator("tbody td:nth-child(5)").first().innerText(), "?");
  await page.unrouteAll({ behavior: "wait" });
});

test("says that a resent key was charged once", async () => {
  await putLimit("shop");
  for (let sent = 0; sent < 2; sent++) {
    await api("POST", "charge", { workspace: "shop", key: "req_1", amounts: { tokens: 1_400 } });
  }
  await open("key");
  await page.getByLabel("workspace").fill("shop");
  await page.getByLabel("key", { exact: true }).fill("req_1");
  await page.getByRole("button", { name: "Show" }).click();
  await see("Charged once: 1,400 tokens.");
  await open("key?workspace=shop&key=req_2");
  await see("Nothing is recorded under “req_2” in “shop”.");
  assert.equal(await page.locator("table").count(), 0);
});

test("tells a mistyped workspace, a stray space, a grant and a denial from an unknown key", async () => {
  await api("POST", "workspaces/shop/limits/tokens/grants", { key: "evt_1", amount: 5_000 });
  await api("POST", "charge", { workspace: "shop", key: "big", amounts: { tokens: 900_000 } }, 429);
  for (const [query, expected] of [
    ["workspace=Shop&key=req_1", "There is no workspace named “Shop”."],
    ["workspace=shop&key=req_1+", "Charged once: 1,400 tokens."],
    ["workspace=shop%0D%0A&key=%09req_1%09", "Charged once: 1,400 tokens."],
    ["workspace=shop&key=req_1%E2%80%8B", "have a space at one end"],
    ["workspace=shop&key=evt_1", "Granted once: 5,000 added to “tokens”"],
    ["workspace=+shop&key=req_1", "have a space at one end"],
    ["workspace=shop&key=big", "900,000 tokens did not fit the limit “tokens”."],
  ]) {
    await open(`key?${query}`);
    await see(expected);
    assert.doesNotMatch(await shown(), /Nothing is recorded/);
  }
});

test("leads with all the work that was billed, and names the limit that it passed", async () => {
  for (const [name, limit, period] of [
    ["monthly", 10_000_000, "month"],
    ["rate", 1_000, "hour"],
  ]) {
    await api("PUT", `workspaces/burst/limits/${name}`, { limit, period, meter: "tokens" });
  }
  const send = (op, key, tokens) =>
    api("POST", op, { workspace: "burst", key, amounts: { tokens } });
  await send("reserve", "stream", 100);
  await send("record", "job", 2_500);
  await send("commit", "stream", 400);

  await open("key?workspace=burst&key=job");
  await see(/^Charged once: 2,500 tokens\. That passed the limit “rate” by 1,[56]00 tokens\.$/);
  await open("key?workspace=burst&key=stream");
  await see(
    /^Charged once: 400 tokens, on a hold of 100 tokens\. That passed the limit “rate” by 300 tokens\.$/,
  );
});

test("does not give a reservation's time as its commit's", async () => {
  await putLimit("timed");
  const call = { workspace: "timed", key: "job", amounts: { tokens: 5 } };
  const reserved = await api("POST", "reserve", call);
  // The console shows whole seconds, so the commit must come in another.
  await page.waitForTimeout(1_100);
  await api("POST", "commit", call);
  await open("key?workspace=timed&key=job");
  await see("The commit's own time is not kept.");
  const second = reserved.decided_at.replace("T", " ").replace(/(:00|\.\d+)?Z$/, " UTC");
  assert.match(await shown(), new RegExp(`Reserved at[^]*${second}`, "i"));
  assert.doesNotMatch(await shown(), /Decided at/i);
  await screenshot("commit");
});

test("does not blame this period on a hold from the one before", async () => {
  const start = Math.ceil(Date.now() / 1_000) * 1_000 + 5_000;
  const limit = { limit: 100, period: "day", anchor: new Date(start).toISOString() };
  await api("PUT", "workspaces/midnight/limits/tokens", limit);
  const hold = (key, tokens) =>
    api("POST", "reserve", { workspace: "midnight", key, amounts: { tokens }, ttl_ms: 600_000 });
  await hold("yesterday", 90);
  await page.waitForTimeout(start + 500 - Date.now());
  await hold("today", 60);
  await open("workspace?workspace=midnight");
  await see("none in this period");
  assert.match(
    await shown(),
    /today\s+60 tokens\s+60%\s+of tokens\s+.*\s+yesterday\s+90 tokens\s+none in this/,
  );
  await screenshot("earlier-hold");
});

test("blames a limit only on the holds that it admitted, and counts overage once", async () => {
  const send = (op, key, tokens, more) =>
    api("POST", op, { workspace: "plans", key, amounts: { tokens }, ...more });
  await putLimit("plans");
  await send("reserve", "earlier", 900, { ttl_ms: 600_000 });
  const small = { limit: 1_000, period: "lifetime", meter: "tokens" };
  await api("PUT", "workspaces/plans/limits/small", small);
  await send("reserve", "later", 600, { ttl_ms: 600_000 });
  await send("record", "job", 700);
  await open("workspace?workspace=plans");
  await see("Allotments by range");
  assert.match(
    await shown(),
    /later\s+600 tokens\s+60%\s+of small\s+.*\s+earlier\s+900 tokens\s+0.9%\s+of tokens/,
  );
  assert.match(await page.locator("table").last().innerText(), /small\s+0\s+700/);
});

test("keeps the selection, the focus and a slow click through refreshes", async () => {
  const hold = (key) =>
    api("POST", "reserve", { workspace: "desk", key, amounts: { tokens: 1 }, ttl_ms: 3_600_000 });
  await putLimit("desk");
  await hold("kept");
  await open("workspace?workspace=desk");
  const link = page.getByRole("link", { name: "kept" });
  await link.focus();
  await link.selectText();
  for (const key of ["a", "b", "c", "d", "last"]) await hold(key);
  await page.getByRole("link", { name: "last" }).waitFor();
  assert.deepEqual(
    await page.evaluate(() => [String(getSelection()), document.activeElement.textContent]),
    ["kept", "kept"],
  );

  await page.evaluate(() => getSelection().empty());
  await link.hover();
  const refreshed = page.waitForResponse("**/desk/holds?*");
  await page.mouse.down();
  await refreshed;
  await page.mouse.up();
  await see("Not charged yet: 1 tokens are held.");
});

test("looks up a key that was pasted with a tab", async () => {
  await open("key");
  await page.getByLabel("workspace").fill("shop\t");
  await page.getByLabel("key", { exact: true }).fill("req_1\t");
  await page.getByRole("button", { name: "Show" }).click();
  await see("Charged once: 1,400 tokens.");
  assert.equal(await page.getByRole("alert").count(), 0);
});

const recordKey = (key) => `record:${createHash("sha256").update(key).digest("hex")}`;

test("adds the work that was recorded after a commit, past skipped keys", async () => {
  const job = { workspace: "shop", key: "paused stream" };
  await api("POST", "reserve", { ...job, amounts: { tokens: 50 }, ttl_ms: 60_000 });
  await api("POST", "commit", { ...job, amounts: { tokens: 3 } });
  const first = recordKey(job.key);
  const fourth = recordKey(recordKey(recordKey(first)));
  await api("POST", "record", { ...job, key: first, amounts: { tokens: 5 } });
  await api("POST", "record", { ...job, key: fourth, amounts: { tokens: 7 } });
  await open(`key?${new URLSearchParams(job)}`);
  await see("Charged once: 3 tokens, on a hold of 50 tokens.");
  await see("Work was recorded later. Charged once: 5 tokens.");
  await see("Work was recorded later. Charged once: 7 tokens.");
});

test("counts a meter that is named like an object's property", async () => {
  await api("PUT", "workspaces/builders/limits/constructor", { limit: 100, period: "lifetime" });
  const job = { workspace: "builders", key: "job", amounts: { constructor: 5 } };
  await api("POST", "reserve", { ...job, ttl_ms: 60_000 });
  await api("POST", "commit", job);
  await open("key?workspace=builders&key=job");
  await see("Charged once: 5 constructor,");
});

test("shows the work of a hold that is missing", async () => {
  const job = { workspace: "shop", key: "lost in a restore" };
  await api("POST", "record", { ...job, key: recordKey(job.key), amounts: { tokens: 9 } });
  await open(`key?${new URLSearchParams(job)}`);
  await see("Work was recorded later. Charged once: 9 tokens.");
});

test("shows the work that was recorded after a key was voided or denied", async () => {
  await api("POST", "release", { workspace: "shop", key: "voided" });
  for (const [key, tokens] of [
    ["voided", 11],
    ["big", 12],
  ]) {
    await api("POST", "record", { workspace: "shop", key: recordKey(key), amounts: { tokens } });
    await open(`key?workspace=shop&key=${key}`);
    await see(`Work was recorded later. Charged once: ${tokens} tokens.`);
    await see("Not charged under this key");
  }
});

test("follows an expired hold to the record of its work", async () => {
  const key = "late é";
  const later = recordKey(key);
  await api("POST", "reserve", { workspace: "shop", key, amounts: { tokens: 50 }, ttl_ms: 1 });
  await open(`key?${new URLSearchParams({ workspace: "shop", key })}`);
  await see("No later work is recorded under");
  await api("POST", "record", { workspace: "shop", key: later, amounts: { tokens: 42 } });
  await see("Work was recorded later. Charged once: 42 tokens.");
  await screenshot("expired");
  await page.getByRole("link", { name: later }).click();
  await see(/^Charged once: 42 tokens\.$/);
});

test("shows work that was reported after a hold had expired", async () => {
  const call = { workspace: "shop", key: "slow stream", amounts: { tokens: 50 } };
  await api("POST", "reserve", { ...call, ttl_ms: 1 });
  await open("key?workspace=shop&key=slow+stream");
  await see("Not charged under this key");
  await api("POST", "report", { ...call, amounts: { tokens: 7 } });
  await see("Charged once: 7 tokens, reported after the hold of 50 tokens expired.");
});

test("puts the hold that blocks the budget first among 1,200, and finds any other", async () => {
  await putLimit("stuck");
  await api("PUT", "workspaces/stuck/limits/bytes", { limit: 1e12, period: "lifetime" });
  const hold = (key, amounts) => ({
    op: "reserve",
    workspace: "stuck",
    key,
    amounts,
    ttl_ms: 3_600_000,
  });
  await api("POST", "batch", { requests: [hold("blocker", { tokens: 98_000 })] });
  for (const part of ["a", "b"]) {
    const requests = Array.from({ length: 600 }, (_, i) =>
      hold(`${part}${i}`, { tokens: 1, bytes: 1e6 }),
    );
    await api("POST", "batch", { requests });
  }
  await open("workspace?workspace=stuck");
  await see("1 to 100 of 1,201");
  const rows = page.locator("table", { hasText: "Of a limit" }).locator("tbody tr");
  assert.match(await rows.first().innerText(), /^blocker\s+98,000 tokens\s+98%/);
  await screenshot("holds");
  await page.getByLabel("Filter holds by key").fill("b599");
  assert.equal(await rows.count(), 1);
});

test("counts every allotment of 32 ranges and 9 limits", async () => {
  for (let i = 0; i < 9; i++) {
    await api("PUT", `workspaces/many/limits/limit${i}`, { limit: 1_000, period: "lifetime" });
  }
  await api("POST", "admin/split", { workspace: "many", ways: 32, pin: true });
  await open("workspace?workspace=many");
  await see("1 to 100 of 288");
  await page.getByLabel("Filter by range or limit").fill("limit8");
  assert.equal(await page.locator("table").last().locator("tbody tr").count(), 32);
});

test("says in every view that a workspace does not exist, until it does", async () => {
  for (const view of ["workspace", "keyspace"]) {
    await open(`${view}?workspace=no-${view}`);
    await see(`There is no workspace named “no-${view}”.`);
    assert.doesNotMatch(await shown(), /Loading|ranges|node1/);
    await putLimit(`no-${view}`);
    await page.locator("tbody tr").first().waitFor();

    await open(`${view}?workspace=no-${view}+`);
    await page.getByRole("link", { name: `Try “no-${view}”` }).click();
    await page.locator("tbody tr").first().waitFor();
  }
});

test("gives the server's reason for a refusal", async () => {
  await open(`workspace?workspace=${"w".repeat(256)}`);
  await see("invalid");
  assert.match(await page.getByRole("alert").innerText(), /1 to 255 bytes/);
  assert.doesNotMatch(await shown(), /Loading/);
});

test("does not take a token in another alphabet for an outage", async () => {
  await open("nodes");
  await useToken("пароль");
  await see("That is not a token");
  assert.doesNotMatch(await shown(), /not answering/);
  await useToken("");
  await see("3 of 3");
});

test("says that counts are lower bounds when part of the cluster could not be asked", async () => {
  const status = await api("GET", "admin/status");
  const json = { ...status, stale: true, partial: true, unavailable_ranges: 7 };
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json }));
  await open("key");
  await open("nodes");
  await see("More may be down than is counted.");
  assert.equal(await figure("unavailable"), "at least 7");
  await page.unrouteAll({ behavior: "wait" });
});

test("stays small with 3,000 nodes and 30,000 ranges", async () => {
  const nodes = Array.from({ length: 3_000 }, (_, i) => ({
    name: `n${i}`,
    state: i === 2_500 ? "down" : "up",
    zone: `z${i % 3}`,
    host: `h${i}`,
    replicas: 30,
    leaders: 10,
    requests_per_s: i,
  }));
  const position = (i) => i.toString(16).padStart(48, "0");
  const ranges = Array.from({ length: 30_000 }, (_, i) => ({
    id: i + 1,
    leader: i === 20_000 ? null : `n${i % 3_000}`,
    replicas: [`n${i % 3_000}`],
    learners: [],
    first: position(i),
    last: position(i),
    requests_per_s: i === 20_000 ? 0 : i % 977,
    bytes: i,
  }));
  await page.route("**/v1/admin/nodes", (route) =>
    route.fulfill({ json: { status: "ok", nodes } }),
  );
  await page.route("**/v1/admin/ranges", (route) =>
    route.fulfill({ json: { status: "ok", ranges } }),
  );

  await open("nodes");
  await see("1 to 100 of 3,000");
  assert.match(await page.locator("tbody tr").first().innerText(), /n2500\s+down/);
  await page.getByRole("searchbox").fill("n2999");
  assert.equal(await page.locator("tbody tr").count(), 1);

  await open("keyspace");
  await see("30,000 ranges");
  assert.ok((await page.locator("*").count()) < 2_500);
  assert.match(await page.locator("tbody tr").first().innerText(), /^20001\s.*\snone\s/);
  const bars = await page.locator("rect").evaluateAll((all) =>
    all.map((bar) => ({
      rgb: getComputedStyle(bar).fill.match(/\d+/g).map(Number),
      height: bar.getAttribute("height"),
      title: bar.textContent,
    })),
  );
  const reddish = bars.filter(({ rgb: [red, green, blue] }) => red > Math.max(green, blue));
  assert.deepEqual(
    reddish.map(({ height, title }) => [height, title]),
    [["100", "Range 20001, led by nobody: 0 a second"]],
  );
  await page.unrouteAll({ behavior: "wait" });
});

test("looks out of date while its node hangs, and recovers with it", async () => {
  await open("nodes");
  await see("3 of 3");
  signal("SIGSTOP", 0);
  try {
    await see("This node is not answering.");
    assert.match(await shown(), /Out of date since/);
    assert.doesNotMatch(await shown(), /3 of 3|Healthy/);
  } finally {
    signal("SIGCONT", 0);
  }
  await see("3 of 3");
  assert.equal(await page.getByRole("alert").count(), 0);
});

test("counts no more ranges short of replicas than there are", async () => {
  await api("POST", "admin/split", { workspace: "wide", ways: 128 });
  signal("SIGKILL", 1);
  await open("nodes");
  await see("2 of 3");
  await see("The directory is short of replicas.");
  assert.equal(await figure("short of replicas"), await figure("ranges"));
});

test("shows an outage as one, in every view", async () => {
  signal("SIGKILL", 2);
  await open("nodes");
  await see("Unavailable through this node");
  await see("If it is cut off, those that it counts as down may be deciding");
  const ranges = await figure("ranges");
  // The two that are dead may have split a range unheard.
  assert.ok(Number(ranges.match(/^at least (\d+)$/)?.[1]) > 128);
  assert.equal(await figure("unavailable"), ranges);
  await screenshot("outage");

  await open("keyspace");
  await see(new RegExp(`^${ranges} ranges in key order, ${ranges} without a leader$`, "i"));
  await see("may be out of date");

  await open("key?workspace=shop&key=req_1");
  await see("Not known: the look-up failed.");
  assert.doesNotMatch(await shown(), /moving/);
  assert.doesNotMatch(await shown(), /nothing|not charged/i);
  assert.equal((await fetch(`${ORIGIN}/health/ready`)).status, 503);
});

test("looks out of date once its node has died", async () => {
  await open("nodes");
  await see("1 of 3");
  signal("SIGKILL", 0);
  await see("This node is not answering.");
  assert.doesNotMatch(await shown(), /of 3/);
  await screenshot("stale");
});
