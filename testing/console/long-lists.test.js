/** Long lists, large figures and long words can all be read. */
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { api, open, page, putLimit, see, useCluster } from "./rig.js";

useCluster(1);
afterEach(() => page.goto("about:blank"));

const press = (name) => page.getByRole("button", { name, exact: true }).click();
const grant = (workspace, key, amount = 5) =>
  api("POST", `workspaces/${workspace}/limits/tokens/grants`, { key, amount, expires_at: "never" });

test("a grant after the first 100 can be taken back", async () => {
  await putLimit("many");
  for (let i = 0; i <= 100; i++) await grant("many", `top-up-${i}`);
  await open("workspace?workspace=many");
  await see("top-up-99");
  await press("Next");
  await press("Take back top-up-100");
  await press("Confirm");
  await see("Took back 5.");
  assert.equal((await api("GET", "workspaces/many/limits/tokens/grants")).grants.length, 100);
});

test("a hold after the first 100 is listed, with its subject", async () => {
  await putLimit("holding");
  const requests = Array.from({ length: 101 }, (_, i) => ({
    op: "reserve",
    workspace: "holding",
    key: `hold-${i}`,
    subject: `user-${i}`,
    amounts: { tokens: 200 - i },
    ttl_ms: 3_600_000,
  }));
  await api("POST", "batch", { requests });
  await open("workspace?workspace=holding");
  await see("hold-99");
  await press("Next");
  await see("user-100");
  await page.getByLabel("Filter holds by key").fill("hold-");
  await see("1 to 100 of 101");
});

test("the tallest bar is exact, and a ranking keeps its meter", async () => {
  for (const meter of ["tokens", "images"]) {
    await api("PUT", `workspaces/huge/limits/${meter}`, { limit: 1, period: "year", soft: true });
  }
  await api("PUT", "workspaces/huge", { itemise: true });
  const record = (key, amounts) =>
    api("POST", "record", {
      workspace: "huge",
      key,
      subject: key,
      labels: { model: key },
      amounts,
    });
  await record("ann", { tokens: Number.MAX_SAFE_INTEGER });
  await record("bob", { tokens: 2, images: 7 });
  await open("workspace?workspace=huge&label=model");
  await see("The tallest bar is 9,007,199,254,740,993");

  await open("subject?workspace=huge");
  await page.getByLabel("Meter").selectOption("images");
  await page.reload();
  await see("bob");
  assert.equal(await page.getByLabel("Meter").inputValue(), "images");
});

test("long remarks leave the buttons on a narrow screen", async () => {
  const limit = {
    limit: 10 ** 12,
    period: "month",
    rollover: 10 ** 12,
    time_zone: "America/Argentina/Buenos_Aires",
  };
  await api("PUT", "workspaces/narrow/limits/tokens", limit);
  await grant("narrow", `payment-${"0".repeat(80)}`, 10 ** 12);
  await api("POST", "charge", { workspace: "narrow", key: "k", amounts: { tokens: 10 ** 12 } });
  await api("POST", "refund", { workspace: "narrow", key: "k" });
  await open("workspace?workspace=narrow");
  await see("Grants and credit");
  for (const width of [360, 800, 1_024]) {
    await page.setViewportSize({ width, height: 800 });
    for (const button of await page.locator("button.change").all()) {
      const box = await button.boundingBox();
      assert.ok(box.x + box.width <= width, `${await button.innerText()} at ${width}: ${box.x}`);
    }
  }
});
