/** A workspace's past periods, as they are invoiced. */
import { call, pathOf } from "../api.js";
import { patch } from "../patch.js";
import { element, heading, note, remembered } from "../widgets.js";
import { pastUsageTable, taken } from "./usage.js";

/** Longer than any month, and within the 40 periods that a daily limit keeps. */
const DAYS_BACK = 35;
const NOON = "12:00";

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
 * Fields for a day and a time, and the periods that held that instant. Nodes keep the last 40 of each limit.
 * @param {string} workspace
 */
export function periodsOfADay(workspace) {
  const field = element("input", { type: "date", ariaLabel: "Day" });
  const changed = () => refresh().catch(() => patch(periods));
  const day = remembered("day", field, changed);
  const time = remembered("time", element("input", { type: "time", ariaLabel: "Time" }), changed);
  time.value ||= NOON;
  const chosen = () => day.value && `${day.value}T${time.value || NOON}:00Z`;
  const periods = element("div", {});
  async function refresh() {
    const asked = chosen();
    const read =
      asked &&
      (await call(`${pathOf(workspace)}/usage?include_deleted=true&at=${asked}`, {
        tolerated: ["invalid", "not_found"],
      }));
    if (asked !== chosen()) {
      return;
    }
    const shown = read?.ok
      ? pastUsageTable(read.usage)
      : note(`That day could not be read: ${read?.message}.`);
    const kept = note("A limit is left out if that is not among its last 40 periods.");
    patch(periods, ...(read ? [shown] : []), ...(read?.ok ? [kept] : []));
  }
  const choice = element("div", { className: "buttons choice" }, "In UTC, at", day, time);
  return { root: element("div", {}, heading("Any past period"), choice, periods), refresh };
}
