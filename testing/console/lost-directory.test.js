import assert from "node:assert/strict";
import { test } from "node:test";
import {
  api,
  figure,
  open,
  restart,
  screenshot,
  see,
  shown,
  signal,
  urlOf,
  useCluster,
} from "./rig.js";

const SURVIVORS = ["node1", "node5"];
const DEAD = ["node2", "node3", "node4"];

useCluster(5);

/** Moves each replica of that range off the survivors. */
async function moveOntoTheDead({ id, replicas }) {
  const takers = DEAD.filter((name) => !replicas.includes(name));
  for (const from of replicas.filter((name) => SURVIVORS.includes(name))) {
    await api("POST", "admin/move", { range: id, from, to: takers.pop() });
  }
}

test("an outage does not shrink when the serving node restarts without the directory", async () => {
  await api("POST", "admin/split", { workspace: "wide", ways: 10, pin: true });
  const [home] = (await api("GET", "admin/ranges?workspace=gone")).ranges;
  await moveOntoTheDead(home);
  await moveOntoTheDead({ id: 0, replicas: ["node1", "node2", "node3"] });
  // A node that has run for a while has all routes. Listing them here spares the test that wait.
  const { ranges } = await (await fetch(`${urlOf(4)}/v1/admin/ranges`)).json();
  signal("SIGKILL", 1, 2, 3);
  await restart(0);

  await open("keyspace");
  await see("could not confirm");
  await see(
    new RegExp(
      `^At least ${ranges.length} ranges in key order, at least ${ranges.length} without a leader$`,
    ),
  );
  await screenshot("restarted-keyspace");
  await open("nodes");
  await see("2 of 5");
  assert.equal(await figure("unavailable"), `at least ${ranges.length}`);

  signal("SIGKILL", 4);
  await restart(0);
  await open("keyspace");
  await see(/^At least \d+ ranges in key order, at least \d+ without a leader$/);
  await screenshot("partial-keyspace");
  await open("keyspace?workspace=gone");
  await see("The ranges are not known");
  assert.doesNotMatch(await shown(), /\b0 ranges/);
  await screenshot("unknown-workspace");
  await open("nodes");
  await see("Unavailable through this node");
  await see("More may be down than is counted.");
  await screenshot("partial-nodes");
});
