import { count, element, instant, remark, table } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {{name: string, meter: string, limit: number, used?: number, in_window?: number, held: number, remaining: number, overage: number, refunded: number, from_size?: number, from_grants?: number, from_credit?: number, credit_expired?: number, credit_left?: number, next_limit?: number, deleted?: boolean, final: boolean, period_start: string | null, period_end: string | null}} Usage */

/**
 * Its work and its holds together.
 * @param {Usage} row
 */
export function taken(row) {
  return (row.in_window ?? row.used ?? 0) + row.overage + row.held;
}

/**
 * A refund lowers no usage, but is counted beside it. A window counts none.
 * @param {Usage} row
 */
export function takenAfterRefunds(row) {
  return row.in_window === undefined ? Math.max(0, taken(row) - row.refunded) : taken(row);
}

/** @param {Usage} row */
export function gauge(row) {
  const max = Math.max(0, row.limit - (taken(row) - takenAfterRefunds(row)));
  return element("meter", {
    max,
    low: 0.8 * max,
    high: 0.99 * max,
    optimum: 0,
    value: takenAfterRefunds(row),
  });
}

/**
 * A period's size, and why it differs from the limit's own.
 * @param {Usage} row
 * @param {{takesCredit?: boolean, isOverride?: boolean}} traits
 */
export function size(row, { takesCredit, isOverride }) {
  const reasons = [
    ...(isOverride ? ["an override"] : []),
    ...(row.refunded > 0 ? ["with any room from refunds"] : []),
  ];
  if (row.next_limit !== undefined) {
    const next = count(row.next_limit);
    reasons.push(
      row.period_end
        ? `next period ${next}${takesCredit ? ", plus any credit" : ""}`
        : `falls to ${next}`,
    );
  }
  return reasons.length > 0 ? remark(row.limit, reasons.join("; ")) : row.limit;
}

/**
 * For limits that admit nothing more, so that only their bill matters.
 * @param {Usage[]} usage
 */
export function pastUsageTable(usage) {
  return table(usage, {
    Limit: (row) => remark(row.name, row.meter),
    From: (row) => (row.period_start ? instant(row.period_start) : "–"),
    Until: (row) => (row.period_end ? instant(row.period_end) : "–"),
    Used: (row) => row.used ?? "–",
    Held: (row) => row.held,
    Overage: (row) => row.overage,
    Refunded: (row) => row.refunded,
    ...(usage.some((row) => row.from_size !== undefined) && {
      "Paid by size": (row) => row.from_size ?? "–",
      "By grants": (row) => row.from_grants ?? "–",
      "By credit": (row) => row.from_credit ?? "–",
      "Credit expired": (row) => row.credit_expired ?? "–",
      "Credit left": (row) => row.credit_left ?? "–",
    }),
    Final: (row) => (row.final ? "yes" : "not yet"),
  });
}

/**
 * @param {Usage[]} usage
 * @param {Limit[]} limits may be from just before or after a change
 * @param {{buttons?: (limit: Limit) => Node, overrides?: import("../api.js").Amounts}} more
 */
export function usageTable(usage, limits, { buttons, overrides = {} }) {
  const rows = usage.map((row) => ({
    ...row,
    terms: limits.find(({ name }) => name === row.name),
  }));
  return table(rows, {
    Limit: (row) => remark(row.name, row.terms ? describeLimit(row.terms) : row.meter),
    Taken: gauge,
    Size: (row) =>
      size(row, { takesCredit: !row.terms?.per, isOverride: Object.hasOwn(overrides, row.name) }),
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
