/** What is left of a deleted workspace: the usage that is still invoiced. */
import { call, pathOf } from "../api.js";
import { heading, note, verdict } from "../widgets.js";
import { pastUsageTable, taken } from "./usage.js";

/** Longer than any month, and within the 40 periods that a daily limit keeps. */
const DAYS_BACK = 35;

/**
 * @param {string} workspace
 * @param {{purging?: boolean}} settings
 * @param {import("./usage.js").Usage[]} current the periods that have not ended
 */
export async function deletedWorkspace(workspace, { purging }, current) {
  const window = new URLSearchParams({
    ended_from: new Date(Date.now() - DAYS_BACK * 86_400_000).toISOString(),
    ended_before: new Date().toISOString(),
    period: "day,week,month,year",
  });
  const ended = await call(`${pathOf(workspace)}/usage?${window}`, {
    tolerated: ["invalid", "not_found"],
  });
  /** @type {import("./usage.js").Usage[]} */
  const earlier = (ended.usage ?? []).filter(
    (/** @type {import("./usage.js").Usage} */ row) => taken(row) > 0 || row.refunded > 0,
  );
  return [
    verdict(`The workspace “${workspace}” is deleted.`),
    note(
      `It takes no new work, but what it used is still invoiced, and its keys can be looked up.${purging ? " It is being purged, and will then be forgotten with its usage." : ""}`,
    ),
    heading("Usage in periods that have not ended"),
    pastUsageTable(current),
    heading(`Periods of a day or more that ended in the last ${DAYS_BACK} days`),
    ended.ok
      ? pastUsageTable(earlier.toReversed())
      : note(`These could not be read: ${ended.message}.`),
  ];
}
