/** What a support worker needs to know about a customer's past, users and keys. */
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { api, open, page, putLimit, screenshot, see, shown, useCluster } from "./rig.js";

useCluster(1);
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto("about:blank");
});

const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();
const row = (text) => page.locator("tbody tr", { hasText: text }).first().innerText();
const charge = (workspace, key, tokens, whose, code = 200) =>
  api("POST", "charge", { workspace, key, amounts: { tokens }, ...whose }, code);
const HOSTILE = "<img src=x>/../k";

async function limitEach(workspace, more = { period: "lifetime" }) {
  for (const [name, per, limit] of [
    ["users", "subject", 5_000],
    ["keys", "member", 1_000],
  ]) {
    await api("PUT", `workspaces/${workspace}/limits/${name}`, {
      limit,
      meter: "tokens",
      per,
      ...more,
    });
  }
}

test("leads from a denied key to its subject, members and overrides", async () => {
  await limitEach("teams");
  const overrides = [
    { subject: "ann", name: "users", limit: 5_000 },
    { subject: "ann", member: HOSTILE, name: "keys", limit: 700 },
  ];
  await api("POST", "workspaces/teams/overrides", { overrides });
  await charge("teams", "a", 600, { subject: "ann", member: HOSTILE });
  await charge("teams", "b", 900, { subject: "ann", member: "desk" });
  await charge("teams", "no", 200, { subject: "ann", member: HOSTILE }, 429);
  await api("PUT", "workspaces/teams", { suspended: true });

  await open("key?workspace=teams&key=no");
  await follow("ann");
  await see("Members, the largest first");
  await see("Suspended: new charges");
  assert.match(await row("users"), /5,000\s+an override\s+1,500/);
  assert.match(await shown(), /desk\s+1,000\s+900.*\/k\s+700\s+an override\s+600/s);
  await screenshot("members");
  await follow(HOSTILE);
  await see(`Usage of “${HOSTILE}”`);
  assert.match(await row("keys"), /700\s+an override\s+600/);
  assert.equal(await page.locator("img").count(), 0);

  await open("key?workspace=teams&key=no");
  await follow("teams");
  await see("On no plan");
});

test("says which members have no name, and when overrides cannot be told", async () => {
  await limitEach("upgraded");
  await charge("upgraded", "a", 600, { subject: "ann", member: "old" });
  await page.route("**/members?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.members[0].member = null;
    await route.fulfill({ json });
  });
  await open("subject?workspace=upgraded&subject=ann");
  await see("kept no member's name");
  assert.match(await row("name unknown"), /1,000\s+600/);
  await open("subject?workspace=upgraded&subject=ann&member=old");
  await see("Whether a size is an override could not be read.");
});

test("finds the top user by line items where no limit counts each", async () => {
  await putLimit("plain");
  await api("PUT", "workspaces/plain", { itemise: true });
  await charge("plain", "a", 9_000, { subject: "refunded" });
  await api("POST", "refund", { workspace: "plain", key: "a" });
  await charge("plain", "b", 300, { subject: "top", member: "phone" });
  await charge("plain", "c", 400, { subject: "top" });
  await charge("plain", "d", 500, {});

  await open("workspace?workspace=plain&label=subject");
  await follow("the largest subjects");
  await see("no subject");
  assert.match(await shown(), /top\s+700\s+0\s+no subject\s+500\s+0\s+refunded\s+9,000\s+9,000/);
  await screenshot("itemised-subjects");
  await follow("top");
  await see("Members by their line items");
  await see("phone");
  assert.match(await shown(), /no member\s+400\s+0\s+phone\s+300/);
});

test("shows past periods, expired credit and whose a hold is, with dates on two lines", async () => {
  const endsMs = Date.now() + 15_000;
  const day = { period: "day", anchor: new Date(endsMs).toISOString() };
  await api("PUT", "workspaces/past/limits/tokens", { limit: 1_000_000_000, ...day });
  await limitEach("past", day);
  const trial = { key: "trial", amount: 77, expires_at: new Date(endsMs - 1_000).toISOString() };
  await api("POST", "workspaces/past/limits/tokens/grants", trial);
  const whose = { subject: "ann", member: "phone" };
  const { decided_at: at } = await charge("past", "k", 40, whose);
  assert.ok(Date.parse(at) < endsMs, "the charge came in time");
  while (!(await api("GET", `workspaces/past/usage?at=${at}`)).usage[0].final) {
    await page.waitForTimeout(200);
  }
  const hold = { workspace: "past", key: "job", amounts: { tokens: 5 }, ttl_ms: 3_600_000 };
  await api("POST", "reserve", { ...hold, ...whose });

  await open("workspace?workspace=past");
  await see("Credit expired");
  const noonMs = endsMs - 1 - ((endsMs - 1 - 43_200_000) % 86_400_000);
  await page.getByLabel("Day").fill(new Date(noonMs).toISOString().slice(0, 10));
  await page.getByText("Credit expired").nth(1).waitFor();
  await page.getByRole("link", { name: "ann" }).waitFor();
  assert.match(await row("job"), /job\s+5 tokens.*UTC\s+ann\s+phone/s);
  await screenshot("past-periods");
  const lines = await page.locator("td.instant").evaluateAll((cells) =>
    cells.map((cell) => {
      const text = document.createRange();
      text.selectNodeContents(cell);
      return text.getClientRects().length;
    }),
  );
  assert.ok(lines.length >= 6 && Math.max(...lines) <= 2, String(lines));
  await page.getByLabel("Day").fill("2001-01-01");
  await see("That day could not be read");

  await follow("ann");
  await see("The period before");
  assert.match(await shown(), /The period before.*users.*UTC\s+40\s+0\s+0\s+0\s+yes/s);
});

test("shows credit that has expired on a limit whose period never ends", async () => {
  const limit = "workspaces/prepaid/limits/tokens";
  await api("PUT", limit, { limit: 0, period: "lifetime" });
  const expiresAt = new Date(Date.now() + 15_000).toISOString();
  await api("POST", `${limit}/grants`, { key: HOSTILE, amount: 77, expires_at: expiresAt });
  await charge("prepaid", "k", 30);
  while (!(await api("GET", `${limit}/grants`)).expired) {
    await page.waitForTimeout(200);
  }

  await open("workspace?workspace=prepaid");
  await see("Expired unspent");
  assert.match(await row(HOSTILE), /on tokens\s+77\s+47\s.*UTC/s);
  await screenshot("expired-credit");
});

test("gives a refusal as a sentence", async () => {
  const json = { status: "unauthorized", message: "the token is not known" };
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json }));
  await open("workspace?workspace=teams");
  await see(
    "Paste a valid token into the field at the top. The cluster says: the token is not known.",
  );
});

test("has links that a finger can hit on a phone", async () => {
  await page.setViewportSize({ width: 360, height: 740 });
  await open("subject?workspace=teams&subject=ann");
  await see("desk");
  await screenshot("phone-members");
  const boxes = await page
    .locator("a:visible")
    .evaluateAll((links) => links.map((link) => link.getBoundingClientRect().toJSON()));
  assert.ok(boxes.length > 8);
  assert.deepEqual(
    boxes.filter((box) => box.height < 44 || box.right > 360),
    [],
  );
});
