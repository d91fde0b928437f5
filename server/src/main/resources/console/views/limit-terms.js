import { count } from "../widgets.js";

/** @typedef {{name: string, limit: number, meter: string, period: string, time_zone: string, anchor?: string, every?: number, sliding?: boolean, soft?: boolean, per?: string, rollover?: number, alert_at?: number[], alert_below?: number}} Limit */

/**
 * All but its name and size, such as "tokens in any 5 seconds, for each subject".
 * @param {Limit} limit
 */
export function describeLimit(limit) {
  return [
    `${limit.meter} ${span(limit)}`,
    limit.time_zone !== "UTC" && `by the time in ${limit.time_zone}`,
    limit.per && `for each ${limit.per}`,
    limit.soft && "soft",
    limit.rollover && `rolls over up to ${count(limit.rollover)}`,
    limit.alert_at && `alerts at ${limit.alert_at.map((percent) => `${percent}%`).join(" and ")}`,
    limit.alert_below && `alerts below ${count(limit.alert_below)} left`,
  ]
    .filter(Boolean)
    .join(", ");
}

/** @param {Limit} limit */
function span({ period, every = 1, sliding }) {
  if (period === "concurrent" || period === "lifetime") {
    return period === "lifetime" ? "in all" : "held at once";
  }
  return `${sliding ? "in any" : "every"} ${every > 1 ? `${every} ${period}s` : period}`;
}

/** @param {Limit} limit */
export function takesGrants({ per, sliding, period }) {
  return !per && !sliding && period !== "concurrent";
}
