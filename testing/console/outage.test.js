import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import {
  api,
  figure,
  LAUNCHER,
  ORIGIN,
  open,
  page,
  screenshot,
  see,
  signal,
  useCluster,
} from "./rig.js";

const dead = [];

useCluster(5);

/** Kills nodes, and waits until the page counts every range that has lost its majority. */
async function lose(indexes, atLeast) {
  const { ranges } = await api("GET", "admin/ranges");
  signal("SIGKILL", ...indexes);
  dead.push(...indexes.map((index) => `node${index + 1}`));
  const lost = ranges.filter((it) => it.replicas.filter((name) => dead.includes(name)).length > 1);
  await open("nodes");
  await see(`${5 - dead.length} of 5`);
  await see(new RegExp(`^${atLeast}${lost.length}unavailable$`));
  assert.equal(await figure("ranges"), `${atLeast}${ranges.length}`);
  return { ranges: ranges.length, lost: lost.length, atLeast };
}

test("an outage grows with each dead node, though the directory is lost too", async () => {
  await api("POST", "admin/split", { workspace: "wide", ways: 10, pin: true });
  const two = await lose([1, 3], "");
  // With the directory gone too, a range without a majority may have been split unheard.
  const three = await lose([2], "at least ");
  assert.ok(three.lost > two.lost && three.ranges === two.ranges);
  await see("could not confirm");
  assert.equal(await page.locator("tbody .down").count(), 3);
  await screenshot("five-nodes");

  await open("keyspace");
  await see(`${three.ranges} ranges in key order, ${three.atLeast}${three.lost} without a leader`);
  const leaders = await page.locator("tbody td:nth-child(3)").allInnerTexts();
  assert.deepEqual(leaders.slice(0, three.lost), Array(three.lost).fill("none"));
  assert.ok(!leaders.some((name) => dead.includes(name)), `${leaders}`);
  await screenshot("five-keyspace");

  const status = spawnSync(LAUNCHER, ["status", "--url", ORIGIN], { encoding: "utf8" });
  assert.equal(status.status, 1);
  assert.ok(status.stdout.includes(`${three.ranges} (${three.lost} unavailable`), status.stdout);
});
