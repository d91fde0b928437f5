/** A workspace's past periods, as they are invoiced. */
import { call, pathOf } from "../api.js";
import { patch } from "../patch.js";
import { element, heading, note, remembered } from "../widgets.js";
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

/**
 * A field for a day, and the periods that held its noon. Nodes keep the last 40 of each limit.
 * @param {string} workspace
 */
export function periodsOfADay(workspace) {
  const field = element("input", { type: "date", ariaLabel: "Day" });
  const day = remembered("day", field, () => refresh().catch(() => patch(periods)));
  const periods = element("div", {});
  async function refresh() {
    const asked = day.value;
    const read =
      asked &&
      (await call(`${pathOf(workspace)}/usage?include_deleted=true&at=${asked}T12:00:00Z`, {
        tolerated: ["invalid", "not_found"],
      }));
    if (asked !== day.value) {
      return;
    }
    const shown = read?.ok
      ? pastUsageTable(read.usage)
      : note(`That day could not be read: ${read?.message}.`);
    patch(periods, ...(read ? [shown] : []));
  }
  const choice = element("label", { className: "buttons choice" }, "At noon UTC on", day);
  return { root: element("div", {}, heading("Any past period"), choice, periods), refresh };
}
