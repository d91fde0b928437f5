import { count, element, instant, remark, table } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {{name: string, meter: string, limit: number, used?: number, in_window?: number, held: number, remaining: number, overage: number, refunded: number, next_limit?: number, deleted?: boolean, period_start: string | null, period_end: string | null}} Usage */

/**
 * Its work and its holds together.
 * @param {Usage} row
 */
export function taken(row) {
  return (row.in_window ?? row.used ?? 0) + row.overage + row.held;
}

/** @param {Usage} row */
export function gauge(row) {
  return element("meter", {
    max: row.limit,
    low: 0.8 * row.limit,
    high: 0.99 * row.limit,
    optimum: 0,
    value: taken(row),
  });
}

/**
 * @param {Usage[]} usage
 * @param {Limit[]} limits may be from just before or after a change
 * @param {(limit: Limit) => Node} [buttons]
 */
export function usageTable(usage, limits, buttons) {
  const rows = usage.map((row) => ({
    ...row,
    terms: limits.find(({ name }) => name === row.name),
  }));
  return table(rows, {
    Limit: (row) => remark(row.name, row.terms ? describeLimit(row.terms) : row.meter),
    Taken: gauge,
    Size: (row) =>
      row.next_limit === undefined
        ? row.limit
        : remark(
            row.limit,
            row.period_end
              ? `next period ${count(row.next_limit)}, plus any credit`
              : `falls to ${count(row.next_limit)}`,
          ),
    Used: (row) => {
      if (row.in_window !== undefined) {
        return remark(row.in_window, "in the window");
      }
      return row.terms?.period === "concurrent" ? "–" : (row.used ?? 0);
    },
    Held: (row) => row.held,
    Remaining: (row) => (row.terms?.soft ? remark(row.remaining, "then overage") : row.remaining),
    Overage: (row) => row.overage,
    Refunded: (row) => row.refunded,
    Resets: (row) => {
      if (row.in_window !== undefined) {
        return "gradually";
      }
      return row.terms?.period === "concurrent"
        ? "as holds end"
        : instant(row.period_end ?? "never");
    },
    ...(buttons && { "": (row) => (row.terms ? buttons(row.terms) : "") }),
  });
}
