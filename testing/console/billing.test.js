import assert from "node:assert/strict";
import { test } from "node:test";
import {
  api,
  createToken,
  open,
  page,
  screenshot,
  see,
  shown,
  useCluster,
  useToken,
} from "./rig.js";

const HOSTILE = "<img src=x onerror=alert(1)>";
const LONG_KEY = `req_${"0123456789".repeat(20)}`;
const LIMITS = {
  tokens: { limit: 5_000_000, period: "year", time_zone: "Europe/Paris" },
  burst: { limit: 900_000, period: "day", every: 5, sliding: true, meter: "tokens" },
  streams: { limit: 20, period: "concurrent" },
  images: { limit: 100, period: "year", soft: true },
  "user-tokens": { limit: 200_000, period: "year", meter: "tokens", per: "subject" },
};

useCluster(1, { tokens: true });

const send = (op, key, amounts, more, code) =>
  api("POST", op, { workspace: "acme", subject: "ann", key, amounts, ...more }, code);
const press = (name) => page.getByRole("button", { name, exact: true }).click();
const row = (text) => page.locator("tbody tr", { hasText: text }).first().innerText();
const usage = async (name) =>
  (await api("GET", "workspaces/acme/usage")).usage.find((it) => it.name === name);
const field = (label) => page.getByRole("dialog").getByLabel(label);

async function decideAll(requests) {
  const undecided = (it) => ["busy", "moving", "unknown"].includes(it.status);
  while ((await api("POST", "batch", { requests })).answers.some(undecided));
}

async function confirm(question, result) {
  await see(question);
  await press("Confirm");
  await see(result);
  await press("Close");
}

test("pages through all workspaces in order, and finds one by part of its name", async () => {
  await api("PUT", "plans/free", {
    default: true,
    limits: { tokens: { limit: 100, period: "year" } },
  });
  await api("PUT", "plans/pro", { itemise: true, limits: LIMITS });
  const names = Array.from({ length: 1_250 }, (_, i) => `Customer-${i}`);
  for (const part of [names.slice(0, 625), names.slice(625)]) {
    const requests = part.map((workspace) => ({
      op: "charge",
      workspace,
      key: "k",
      amounts: { tokens: 1 },
    }));
    await decideAll(requests);
  }
  await open("workspace");
  await useToken(createToken("read,billing"));
  await see("1 to 100 of 1,250");
  const listed = await page.locator("tbody a").allInnerTexts();
  while (await page.getByRole("button", { name: "Next" }).isEnabled()) {
    await press("Next");
    listed.push(...(await page.locator("tbody a").allInnerTexts()));
  }
  assert.deepEqual(listed, names);

  await page.getByRole("searchbox").fill("OMER-124");
  assert.equal(await page.locator("tbody a").count(), 11);
  await screenshot("search");
  await page.getByRole("link", { name: "Customer-1249" }).click();
  await see("On the plan “free”");
  await page.goBack();
  await see("Customer-1240");
  assert.equal(await page.locator("tbody a").count(), 11);
});

test("shows each kind of limit in its own terms, and every time in UTC", async () => {
  await api("PUT", "workspaces/acme", { plan: "pro" });
  await send("charge", "a", { tokens: 120_000, images: 130 }, { labels: { model: "large" } });
  await send("charge", "b", { tokens: 150_000 }, { subject: "bob", labels: { model: HOSTILE } });
  await send("charge", "c", { tokens: 30_000 }, { subject: "cy" });
  await send("reserve", LONG_KEY, { streams: 5 }, { ttl_ms: 3_600_000 });
  await open("workspace?workspace=acme");
  await see("Allotments by range");
  assert.match(await row("burst"), /tokens in any 5 days.*300,000\s+in the window.*gradually/s);
  assert.match(await row("streams"), /streams held at once\s+20\s+–\s+5\s+15\s.*as holds end/s);
  assert.match(await row("images"), /every year, soft\s+100\s+100\s+0\s+0\s+then overage\s+30\s/);
  assert.match(await row("Europe/Paris"), /-12-31 23:00 UTC/);
  assert.match(await row("user-tokens"), /for each subject\s+200,000/);
  assert.match(await row(LONG_KEY), /25%\s+of streams/);
  assert.doesNotMatch(await shown(), /\d\d:\d\d(?!(:\d\d)? UTC)/);
  assert.equal(await page.getByRole("button", { name: "Grant to" }).count(), 2);
});

test("plots usage by day and by label", async () => {
  await see("300,000 tokens");
  await page.getByLabel("Label").fill("model");
  await see(/^\(no model\)$/);
  const bars = await page
    .getByRole("img", { name: "Usage of tokens" })
    .locator("rect")
    .allTextContents();
  assert.deepEqual(
    bars.map((title) => title.replace(/^\d{4}-\d\d-\d\d UTC, /, "")),
    [`${HOSTILE}: 150,000`, "large: 120,000", "(no model): 30,000"],
  );
  await screenshot("workspace");
});

test("puts each day in its place, and gives the smallest values one colour", async () => {
  const history = Array.from({ length: 400 }, (_, i) => ({
    start: new Date(Date.UTC(2020, 0, 1 + (i % 40))).toISOString(),
    labels: { model: `m${Math.floor(i / 40)}` },
    amounts: { tokens: (1 + (i % 40)) * (10 - Math.floor(i / 40)) },
  }));
  await page.route("**/history?by=day&group=mode", (route) =>
    route.fulfill({ json: { status: "ok", history } }),
  );
  await page.getByLabel("Label").fill("mode");
  await see(/^2020-02-09 UTC$/);
  assert.match(await row("(3 more)"), /4,920/);
  const bar = page.locator("rect", { hasText: "2020-01-20 UTC, m0: 200" });
  assert.equal(await bar.getAttribute("x"), "19.08");
  await screenshot("history");
  await page.unrouteAll({ behavior: "wait" });
});

test("keeps the filter of holds through Back, and gives an open hold's expiry", async () => {
  await page.getByLabel("Filter holds by key").fill("req_");
  await page.getByRole("link", { name: LONG_KEY }).click();
  await see("Not charged yet");
  await page.getByRole("columnheader", { name: "Expires" }).waitFor();
  await page.goBack();
  await see("Allotments by range");
  assert.equal(await page.getByLabel("Filter holds by key").inputValue(), "req_");
});

test("ranks the subjects of every page", async () => {
  const requests = Array.from({ length: 1_000 }, (_, i) => ({
    op: "charge",
    workspace: "acme",
    subject: `u${i}`,
    key: `s${i}`,
    amounts: { tokens: 1 },
  }));
  await decideAll(requests);
  await page.getByRole("link", { name: "Usage by subject" }).click();
  await see("1 to 100 of 1,003");
  assert.deepEqual((await page.locator("tbody a").allInnerTexts()).slice(0, 3), [
    "bob",
    "ann",
    "cy",
  ]);
});

test("changes a limit only once that is confirmed, and only its size", async () => {
  await open("workspace?workspace=acme");
  for (const name of Object.keys(LIMITS)) {
    const read = () => api("GET", `workspaces/acme/limits/${name}`);
    const before = await read();
    await press(`Change the limit ${name}`);
    await field("Size").fill("1,5");
    await press("Review");
    await see("is not a whole number");
    await field("Size").fill("6,000,000");
    await page.getByRole("button", { name: "Review" }).dblclick();
    await see("to 6,000,000?");
    assert.deepEqual(await read(), before);
    await confirm("to 6,000,000?", "is now 6,000,000");
    assert.deepEqual(await read(), { ...before, limit: 6_000_000, version: before.version + 1 });
  }
});

test("does not overwrite a change that somebody made meanwhile", async () => {
  await press("Change the limit images");
  await field("Size").fill("7");
  await press("Review");
  await api("PUT", "workspaces/acme/limits/images", { ...LIMITS.images, limit: 500 });
  await confirm("to 7?", "Nothing was changed. Somebody else has changed it");
  assert.equal((await usage("images")).limit, 500);
});

test("grants once though the first answer is lost, and takes the grant back", async () => {
  await page.route("**/limits/tokens/grants", async (route) => {
    if (route.request().method() !== "POST") return route.continue();
    await route.fetch();
    await route.abort();
  });
  await press("Grant to tokens");
  await field("Amount").fill("2500");
  await field("Lasts").selectOption("never");
  await field("Id of").fill("..");
  await screenshot("grant");
  await press("Review");
  await press("Confirm");
  await see("It is not known whether the change was made.");
  await page.unrouteAll({ behavior: "wait" });
  await confirm("Add 2,500 to “tokens” of “acme”?", "The id “..” has already granted 2,500.");
  assert.equal((await usage("tokens")).limit, 6_002_500);
  await see("next period 6,000,000");

  await press("Take back ..");
  await confirm("Take back the 2,500 left", "Took back 2,500.");
  assert.equal((await usage("tokens")).limit, 6_000_000);
});

test("refunds part of a key, and then shows that", async () => {
  await open("key?workspace=acme&key=a");
  await press("Refund");
  await field("tokens").fill("20,000");
  await field("images").fill("0");
  await press("Review");
  await confirm("Refund 0 images, 20,000 tokens of “a” to “acme”?", "Refunded 20,000 tokens.");
  await see("20,000 tokens were refunded at");
  assert.equal(await page.getByRole("button", { name: "Refund" }).count(), 0);
  assert.equal((await usage("tokens")).refunded, 20_000);
});

test("has nothing off the screen of a phone", async () => {
  const desktop = page.viewportSize();
  await page.setViewportSize({ width: 360, height: 740 });
  const assertFits = async (name) => {
    await screenshot(`phone-${name}`);
    const outside = await page
      .locator("body *")
      .evaluateAll((all) =>
        all
          .filter((it) => it.getBoundingClientRect().right > innerWidth)
          .map((it) => it.outerHTML.slice(0, 80)),
      );
    assert.deepEqual(outside, [], name);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, name);
  };
  for (const [view, text] of [
    ["nodes", "1 of 1"],
    ["keyspace", "in key order"],
    ["subject?workspace=acme", "bob"],
    [`key?workspace=acme&key=${LONG_KEY}x`, "Nothing is recorded"],
    ["workspace?workspace=acme&label=model", /^\(no model\)$/],
  ]) {
    await open(view);
    await see(text);
    await assertFits(view.split("?")[0]);
  }
  await press("Grant to tokens");
  await field("Amount").fill("5");
  await field("Id of").fill(LONG_KEY);
  await press("Review");
  await assertFits("dialog");
  await press("Cancel");
  await page.setViewportSize(desktop);
});

test("offers no change to a token that may only read", async () => {
  const asked = page.waitForResponse("**/console/access?*");
  await useToken(createToken("read"));
  await (await asked).finished();
  await see("Allotments by range");
  assert.equal(await page.getByRole("button", { name: /^(Change|Grant)/ }).count(), 0);
});

test("changes nothing with that token, even if its scopes could not be read", async () => {
  await page.route("**/console/access?*", (route) => route.abort(), { times: 1 });
  await page.reload();
  await press("Change plan");
  await field("Plan").selectOption("free");
  await press("Review");
  await confirm(
    "from “pro” to “free”?",
    "Nothing was changed. This needs a token with the scope “billing”",
  );
  assert.equal((await api("GET", "workspaces/acme")).plan, "pro");
});

test("refunds and changes the plan with a token that may only bill", async () => {
  await useToken(createToken("billing"));
  await open("key?workspace=acme&key=c");
  await press("Refund");
  await confirm("Refund all the work of “c”", "Refunded 30,000 tokens.");

  await open("workspace?workspace=acme");
  await see("Holds and allotments need a token with the scope “read”.");
  await press("Change plan");
  await field("Plan").selectOption("free");
  await press("Review");
  await confirm("Move “acme” from “pro” to “free”?", "is now on the plan “free”");
  await see("On the plan “free”");
  assert.equal(await page.getByRole("alert").count(), 0);
});

test("says that a workspace is suspended, waits for a plan, or is deleted", async () => {
  await api("PUT", "workspaces/acme", { suspended: true });
  await api("PUT", "workspaces/acme", { plan: "pro", from: "2099-01-01T00:00:00Z" });
  await see("Suspended: new charges");
  await see("A change to the plan “pro” waits for 2099-01-01 00:00 UTC.");
  await api("DELETE", "workspaces/acme");
  await see("The workspace “acme” is deleted.");
});
