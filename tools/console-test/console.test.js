import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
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
const surprises = [];
let cluster;
let browser;
let page;

async function api(method, path, body) {
  const response = await fetch(`${ORIGIN}/v1/${path}`, {
    method,
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  assert.equal(response.status, 200, await response.text());
}

const putLimit = (workspace) =>
  api("PUT", `workspaces/${encodeURIComponent(workspace)}/limits/tokens`, {
    limit: 100_000,
    period: "lifetime",
  });
const open = (view) => page.goto(`${ORIGIN}/console/#${view}`);
const see = (text) => page.getByText(text).first().waitFor();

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
  await see("Nothing is recorded");
  assert.equal(await page.locator("table").count(), 0);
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
});
