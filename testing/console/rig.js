/** A cluster and a browser, for the tests of one file. */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const PORT = process.env.CONSOLE_TEST_PORT ?? "7950";
export let ORIGIN = `http://127.0.0.1:${PORT}`;
const folder = mkdtempSync(join(tmpdir(), "tallyhall-console-"));
const SCREENSHOTS = fileURLToPath(new URL("../../target/checks", import.meta.url));
const surprises = [];
export const LAUNCHER = fileURLToPath(new URL("../../tallyhall", import.meta.url));
const restarted = new Map();
let authorization = {};
let cluster;
let browser;
export let page;

export async function api(method, path, body, code = 200) {
  const response = await page.request.fetch(`${ORIGIN}/v1/${path}`, {
    method,
    headers: { "content-type": "application/json", ...authorization },
    data: JSON.stringify(body),
    timeout: 0,
  });
  const text = await response.text();
  assert.equal(response.status(), code, text);
  return JSON.parse(text);
}

export const putLimit = (workspace) =>
  api("PUT", `workspaces/${encodeURIComponent(workspace)}/limits/tokens`, {
    limit: 100_000,
    period: "lifetime",
  });
export const open = (view) => page.goto(`${ORIGIN}/console/#${view}`);
export const see = (text) => page.getByText(text).first().waitFor();
export const shown = () => page.locator("body").innerText();
export const screenshot = (name) =>
  page.screenshot({ fullPage: true, path: join(SCREENSHOTS, `${name}.png`) });
export const figure = (label) =>
  page
    .locator(".tile", { hasText: new RegExp(`\\d${label}$`) })
    .locator("b")
    .innerText();

const nodes = () => JSON.parse(readFileSync(join(folder, "nodes", "cluster.json"), "utf8")).nodes;

export const urlOf = (index) => nodes()[index].http;

/** Node 0 serves the page. `dev` is still the parent of each node that is signalled. */
export function signal(name, ...which) {
  for (const index of which) process.kill(nodes()[index].pid, name);
}

/** Kills a node and starts it again on its data, without its boot note, as after a reboot. */
export async function restart(index) {
  const { command, pid, http } = nodes()[index];
  const old = restarted.get(index);
  const answers = () =>
    fetch(`${http}/health/live`).then(
      (it) => it.ok,
      () => false,
    );
  process.kill(old?.pid ?? pid, "SIGKILL");
  while (isAlive(old?.pid ?? pid)) await sleep(50);
  const notes = mkdtempSync("/dev/shm/tallyhall-console-");
  const node = spawn(command[0], [...command.slice(1), "--boot-notes", notes], { stdio: "ignore" });
  node.once("exit", () => rmSync(notes, { recursive: true }));
  restarted.set(index, node);
  while (!(await answers())) {
    assert.equal(restarted.get(index).exitCode, null, "the node started again");
    await sleep(100);
  }
}

function isAlive(pid) {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

const secret = (name) => join(folder, "secrets", name);

function secure() {
  execFileSync(LAUNCHER, ["credentials", secret(""), "--hosts", "127.0.0.1"]);
  ORIGIN = `https://127.0.0.1:${PORT}`;
  authorization = { authorization: `Bearer ${readFileSync(secret("admin.token"), "utf8").trim()}` };
  return ["--credentials", secret("node")];
}

export function createToken(scopes) {
  const access = ["--url", ORIGIN, "--ca", secret("ca.pem"), "--token-file", secret("admin.token")];
  const create = ["tokens", "create", scopes.replace(",", "-"), "--scopes", scopes, ...access];
  return execFileSync(LAUNCHER, create, { encoding: "utf8" }).trim();
}

export async function useToken(token) {
  await page.getByLabel("Token", { exact: true }).fill(token);
  await page.getByRole("button", { name: "Use", exact: true }).click();
}

async function start(size, options) {
  cluster = spawn(
    LAUNCHER,
    ["dev", "--dir", join(folder, "nodes"), "--port", PORT, "--nodes", size, ...options],
    {
      stdio: ["ignore", "pipe", "inherit"],
    },
  );
  let ready = false;
  for await (const line of createInterface(cluster.stdout)) {
    ready = line.startsWith("ready");
    if (ready) break;
  }
  assert.ok(ready, "the cluster started");
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  page = await browser.newPage({ ignoreHTTPSErrors: true, timezoneId: "Asia/Tokyo" });
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => surprises.push(error));
  page.on("dialog", (dialog) => surprises.push(dialog.message()));
  page.on(
    "request",
    (request) => request.url().startsWith(ORIGIN) || surprises.push(request.url()),
  );
}

async function stop() {
  await browser?.close();
  for (const node of restarted.values()) {
    if (node.kill("SIGKILL")) await once(node, "exit");
  }
  if (cluster.kill()) await once(cluster, "exit");
  rmSync(folder, { recursive: true });
  assert.deepEqual(surprises, [], "no script error, dialog or foreign request");
}

export function useCluster(size, { tokens = false } = {}) {
  before(() => start(String(size), tokens ? secure() : []));
  after(stop);
}
