import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const PORT = process.env.CONSOLE_TEST_PORT ?? "7950";
const ORIGIN = `http://127.0.0.1:${PORT}`;
const HOSTILE = "<img src=x onerror=alert(1)>/é?#";
const folder = mkdtempSync(join(tmpdir(), "tallyhall-console-"));
const SCREENSHOTS = fileURLToPath(new URL("../../target/checks", import.meta.url));
const surprises = [];
let cluster;
let browser;
let page;

async function api(method, path, body, code = 200) {
  const response = await fetch(`${ORIGIN}/v1/${path}`, {
    method,
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  assert.equal(response.status, code, await response.text());
}

const putLimit = (workspace) =>
  api("PUT", `workspaces/${encodeURIComponent(workspace)}/limits/tokens`, {
    limit: 100_000,
    period: "lifetime",
  });
const open = (view) => page.goto(`${ORIGIN}/console/#${view}`);
const see = (text) => page.getByText(text).first().waitFor();
const shown = () => page.locator("body").innerText();

/** Node 0 serves the page. `dev` is still the parent of each node that is signalled. */
function signal(name, ...which) {
  const { nodes } = JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8"));
  for (const index of which) process.kill(nodes[index].pid, name);
}

before(async () => {
  const launcher = fileURLToPath(new URL("../../tallyhall", import.meta.url));
  cluster = spawn(launcher, ["dev", "--dir", folder, "--port", PORT], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  let ready = false;
  for await (const line of createInterface(cluster.stdout)) {
    ready = line.startsWith("ready");
    if (ready) break;
  }
  assert.ok(ready, "the cluster started");
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => surprises.push(error));
  page.on("dialog", (dialog) => surprises.push(dialog.message()));
  page.on(
    "request",
    (request) => request.url().startsWith(ORIGIN) || surprises.push(request.url()),
  );
});

after(async () => {
  await browser?.close();
  if (cluster.kill()) await once(cluster, "exit");
  rmSync(folder, { recursive: true });
  assert.deepEqual(surprises, [], "no script error, dialog or foreign request");
});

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
  assert.equal(await page.locator("table").nth(1).locator("tbody tr").count(), 4);

  await page.getByRole("link", { name: HOSTILE }).click();
  await see("Not charged yet: 600 tokens are held.");
  assert.equal(await page.locator("img").count(), 0);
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
  const refreshed = page.waitForResponse("**/desk/holds");
  await page.mouse.down();
  await refreshed;
  await page.mouse.up();
  await see("Not charged yet: 1 tokens are held.");
});

test("gives the server's reason for a refusal", async () => {
  await open("workspace?workspace=nobody");
  await see("not_found");
  assert.match(await page.getByRole("alert").innerText(), /never had a limit/);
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
    leader: `n${i % 3_000}`,
    replicas: [`n${i % 3_000}`],
    learners: [],
    first: position(i),
    last: position(i),
    requests_per_s: i % 977,
    bytes: i,
  }));
  await page.route("**/v1/admin/nodes", (route) => route.fulfill({ json: { nodes } }));
  await page.route("**/v1/admin/ranges", (route) => route.fulfill({ json: { ranges } }));

  await open("nodes");
  await see("The first 100 of 3,000.");
  assert.match(await page.locator("tbody tr").first().innerText(), /n2500\s+down/);
  await page.getByRole("searchbox").fill("n2999");
  assert.equal(await page.locator("tbody tr").count(), 1);

  await open("keyspace");
  await see("30,000 ranges");
  assert.ok((await page.locator("*").count()) < 2_500);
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

test("shows an outage as one, in every view", async () => {
  await api("POST", "admin/split", { workspace: "wide", ways: 128 });
  signal("SIGKILL", 1, 2);
  await open("nodes");
  await see("Unavailable: no range can decide");
  const figure = (label) =>
    page
      .locator(".tile", { hasText: new RegExp(`\\d${label}$`) })
      .locator("b")
      .innerText();
  const ranges = await figure("ranges");
  assert.ok(Number(ranges) > 128);
  assert.equal(await figure("unavailable"), ranges);
  await page.screenshot({ path: join(SCREENSHOTS, "outage.png") });

  await open("keyspace");
  await see(`${ranges} ranges in key order, ${ranges} without a leader`);
  await see("may be out of date");

  await open("key?workspace=shop&key=req_1");
  await see("Not known: the look-up failed.");
  assert.doesNotMatch(await shown(), /nothing|not charged/i);
  assert.equal((await fetch(`${ORIGIN}/health/ready`)).status, 503);
});

test("looks out of date once its node has died", async () => {
  await open("nodes");
  await see("1 of 3");
  signal("SIGKILL", 0);
  await see("This node is not answering.");
  assert.doesNotMatch(await shown(), /of 3/);
  await page.screenshot({ path: join(SCREENSHOTS, "stale.png") });
});
