/** What a support worker meets when an answer is lost, a list is old, or a name was pasted. */
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { api, open, page, putLimit, screenshot, see, shown, useCluster } from "./rig.js";

useCluster(1);
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto("about:blank");
});

const press = (name) => page.getByRole("button", { name, exact: true }).click();
const field = (label) => page.getByRole("dialog").getByLabel(label);
const granted = async (workspace) =>
  (await api("GET", `workspaces/${workspace}/usage`)).usage[0].limit - 100_000;

async function visit(workspace) {
  await putLimit(workspace);
  await open(`workspace?workspace=${workspace}`);
}

async function reviewGrant(amount, key) {
  await press("Grant to tokens");
  await field("Amount").fill(amount);
  await field("Id of").fill(key);
  await press("Review");
}

const closingAfter = (status, json) => async (route) => {
  await route.fulfill({ status, json });
  await page.locator("dialog button:disabled").first().waitFor({ state: "detached" });
  assert.match(await shown(), /It is not known whether/);
  await press("Close");
};

const LEAVINGS = {
  "a-proxys-error": closingAfter(502, { message: "Bad Gateway" }),
  "a-proxys-status": closingAfter(502, { status: "invalid", message: "upstream reply" }),
  "a-proxys-success": closingAfter(200, { status: "error" }),
  async closing(route) {
    await route.abort();
    await see("It is not known whether");
    await press("Close");
  },
  reloading: () => page.reload(),
  async escaping(route, response) {
    while (await page.getByRole("dialog").count()) await page.keyboard.press("Escape");
    await route.fulfill({ response });
    await see(/Granted 500\./);
    await press("Close");
  },
};

for (const [how, leave] of Object.entries(LEAVINGS)) {
  test(`grants once if a top-up is entered again after ${how}`, async () => {
    await visit(how);
    let made;
    const sent = new Promise((resolve) => {
      made = resolve;
    });
    let tries = 0;
    await page.route("**/limits/tokens/grants", async (route) =>
      route.request().method() === "POST" && tries++ === 0
        ? made([route, await route.fetch()])
        : route.continue(),
    );
    await reviewGrant("500", "pay-1");
    await press("Confirm");
    await leave(...(await sent));

    await reviewGrant("500", "pay-1");
    await press("Confirm");
    await see(/already granted 500\./i);
    assert.equal(await granted(how), 500);

    await press("Close");
    await reviewGrant("500", "pay-2");
    await press("Confirm");
    await see(/Granted 500\./);
    assert.equal(await granted(how), 1_000);
  });
}

async function loseGrant(amount, key, { arrives }) {
  await page.route("**/limits/tokens/grants", async (route) => {
    if (route.request().method() !== "POST") return route.continue();
    if (arrives) await route.fetch();
    await route.abort();
  });
  await reviewGrant(amount, key);
  await press("Confirm");
  await see("It is not known whether");
  await page.unrouteAll({ behavior: "wait" });
}

/** Brings the grant to its review in a browser of its own, and returns what confirms it. */
async function reviewElsewhere(amount, key) {
  const other = await page.context().browser().newPage();
  await other.goto(page.url());
  await other.getByRole("button", { name: "Grant to tokens" }).click();
  await other.getByLabel("Amount").fill(amount);
  await other.getByLabel("Id of").fill(key);
  await other.getByRole("button", { name: "Review" }).click();
  return async () => {
    await other.getByRole("button", { name: "Confirm" }).click();
    const result = await other.getByText(/granted \d/i).innerText();
    await other.close();
    return result;
  };
}

test("grants once if a spent top-up is entered again in another browser", async () => {
  await visit("spent");
  await api("POST", "record", { workspace: "spent", key: "job", amounts: { tokens: 100_800 } });
  await loseGrant("500", "pay-1", { arrives: true });
  assert.match(await (await reviewElsewhere("500", "pay-1"))(), /already granted 500/);
  assert.equal(await granted("spent"), 500);
});

test("grants once if two browsers confirm one top-up", async () => {
  await visit("twice");
  await reviewGrant("61", "pay-1");
  await screenshot("grant-review");
  const confirmElsewhere = await reviewElsewhere("61", "pay-1");
  await press("Confirm");
  await see("Granted 61.");
  assert.match(await confirmElsewhere(), /already granted 61/);
  assert.equal(await granted("twice"), 61);
});

test("makes a lost grant though a colleague has granted as much", async () => {
  await visit("rivals");
  await loseGrant("500", "pay-1", { arrives: false });
  assert.equal(await (await reviewElsewhere("500", "ticket-7"))(), "Granted 500.");
  await press("Confirm");
  await see("Granted 500.");
  assert.equal(await granted("rivals"), 1_000);
});

test("takes no grant without an id, or with an id that granted another amount", async () => {
  await visit("nameless");
  await reviewGrant("5", "");
  assert.equal(await page.getByRole("button", { name: "Confirm" }).count(), 0);
  await field("Id of").fill(" \u200b ");
  await press("Review");
  await see("needs the id of its payment or ticket");
  await api("POST", "workspaces/nameless/limits/tokens/grants", { key: "pay-1", amount: 9 });
  await field("Id of").fill("pay-1");
  await press("Review");
  await press("Confirm");
  await see("Nothing was changed. That id or key has been used with other terms");
  assert.equal(await granted("nameless"), 9);
});

test("takes no grant of 0, and no space around a grant's key", async () => {
  await visit("pasted");
  await api("POST", "workspaces/pasted/limits/tokens/grants", { key: "pay-1", amount: 5 });
  await reviewGrant("0", "pay-2");
  assert.match(await shown(), /at least 1/);
  await press("Cancel");
  await reviewGrant("5", "pay-1 ");
  await press("Confirm");
  await see(/granted 5\./i);
  assert.equal(await granted("pasted"), 5);
});

test("says what is left of a grant", async () => {
  await open("key?workspace=pasted&key=pay-1");
  await see("5 of it are left.");
  await api("DELETE", "workspaces/pasted/limits/tokens/grants/pay-1");
  await see("Nothing is left of it");
});

test("warns of a space around a subject's name", async () => {
  await open("subject?workspace=pasted&subject=ann+");
  await page.getByRole("link", { name: "Try it without" }).click();
  await page.waitForURL(/subject=ann(&|$)/);
});

test("closes a dialog when Back leads to another customer", async () => {
  await visit("first");
  await visit("second");
  await press("Grant to tokens");
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "detached" });
});

test("gives the size to which a hold has grown", async () => {
  const hold = { workspace: "first", key: "h", ttl_ms: 3_600_000 };
  await api("POST", "reserve", { ...hold, amounts: { tokens: 200 } });
  await api("POST", "report", { ...hold, amounts: { tokens: 0 }, hold: { tokens: 800 } });
  await open("key?workspace=first&key=h");
  await see("Not charged yet");
  assert.match(await shown(), /800 tokens are held/);
});

test("reads a list again soon after a slow read, and says when its node is gone", async () => {
  await open("key");
  const slowly = async (route) => {
    await page.evaluate(() => {
      const now = performance.now.bind(performance);
      performance.now = () => now() + 3_600_000;
    });
    await route.continue();
  };
  await page.route("**/v1/workspaces?*", slowly, { times: 1 });
  await open("workspace");
  await see("second");
  await putLimit("newcomer");
  await see("newcomer");
  await page.route("**/v1/**", (route) => route.abort());
  await see("Out of date since");
});

test("shows the sizes that a plan changes, and the usage of a limit that it removed", async () => {
  const tokens = { limit: 100, period: "lifetime" };
  await api("PUT", "plans/pro", { itemise: true, limits: { tokens, images: tokens } });
  await api("PUT", "plans/free", { limits: { tokens } });
  await api("PUT", "workspaces/acme", { plan: "pro" });
  await api("POST", "charge", { workspace: "acme", key: "k", amounts: { images: 37 } });
  await visit("acme");
  await press("Change plan");
  await field("Plan").selectOption("free");
  await press("Review");
  assert.match(await shown(), /“tokens” goes from 100,000 to 100\./);
  await press("Confirm");
  await see("is now on the plan");
  await page.reload();
  await see("Limits that were removed or replaced");
  assert.match(await page.locator("tr", { hasText: "images" }).first().innerText(), /37/);
  await see("37 images");
});

test("refuses a plan that was edited since its review, and tells of a later edit", async () => {
  const edit = (limit) =>
    api("PUT", "plans/edited", { limits: { tokens: { limit, period: "lifetime" } } });
  const review = async () => {
    await press("Change plan");
    await field("Plan").selectOption("edited");
    await press("Review");
  };
  await edit(5_000);
  await visit("reviewing");
  await review();
  await edit(10);
  await press("Confirm");
  await see("Nothing was changed.");
  assert.equal(await granted("reviewing"), 0);

  await press("Close");
  await review();
  await page.route("**/workspaces/reviewing", async (route) => {
    if (route.request().method() === "PUT") await edit(20);
    await route.continue();
  });
  await press("Confirm");
  await see("was edited at that moment");
});

test("tells a token for one workspace where to go", async () => {
  const json = { status: "forbidden", message: "this token works only in its own workspace" };
  await page.route("**/v1/**", (route) => route.fulfill({ status: 403, json }));
  await open("nodes");
  await see("open your workspace by its name");
  await open("workspace");
  await see("The list could not be read.");
});

test("adds up usage beyond 2^53 exactly", async () => {
  const history = [Number.MAX_SAFE_INTEGER, 2].map((tokens, day) => ({
    start: `2020-01-0${day + 1}T00:00:00Z`,
    labels: {},
    amounts: { tokens },
  }));
  await api("PUT", "workspaces/huge", { plan: "pro" });
  await page.route("**/history?*", (route) => route.fulfill({ json: { status: "ok", history } }));
  await open("workspace?workspace=huge");
  await see("9,007,199,254,740,993 tokens");
});
