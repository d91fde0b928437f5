/** A workspace's recent periods, as they are invoiced. */
import { call, pathOf } from "../api.js";
import { heading, note } from "../widgets.js";
import { pastUsageTable, taken } from "./usage.js";

/** Longer than any month, and within the 40 periods that a daily limit keeps. */
const DAYS_BACK = 35;

/**
 * Nothing at all if `unlessEmpty` is set and there are none to show.
 * @param {string} workspace
 */
export async function endedPeriods(workspace, { unlessEmpty = false } = {}) {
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
    (/** @type {import("./usage.js").Usage} */ row) =>
      taken(row) > 0 || row.refunded > 0 || row.credit_expired,
  );
  if (unlessEmpty && earlier.length === 0) {
    return [];
  }
  return [
    heading(`Periods of a day or more that ended in the last ${DAYS_BACK} days`),
    ended.ok
      ? pastUsageTable(earlier.toReversed())
      : note(`These could not be read: ${ended.message}.`),
  ];
}
