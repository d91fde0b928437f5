/** What is left of a deleted workspace: the usage that is still invoiced. */
import { heading, note, verdict } from "../widgets.js";
import { endedPeriods } from "./ended-periods.js";
import { pastUsageTable } from "./usage.js";

/**
 * @param {string} workspace
 * @param {{purging?: boolean}} settings
 * @param {import("./usage.js").Usage[]} current the periods that have not ended
 */
export async function deletedWorkspace(workspace, { purging }, current) {
  return [
    verdict(`The workspace “${workspace}” is deleted.`),
    note(
      `It takes no new work, but what it used is still invoiced, and its keys can be looked up.${purging ? " It is being purged, and will then be forgotten with its usage." : ""}`,
    ),
    heading("Usage in periods that have not ended"),
    pastUsageTable(current),
    ...(await endedPeriods(workspace)),
  ];
}
