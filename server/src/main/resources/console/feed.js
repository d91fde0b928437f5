/** Follows one workspace's feed, and keeps only sums. */
import { call } from "./api.js";

const MOST_ROWS = 1_000_000;
const READ_FOR_MS = 1_000;

/**
 * @param {string} workspace
 * @param {(row: any) => string | undefined} nameOf under which a row is summed, if it is wanted
 */
export function amountsOfFeed(workspace, nameOf) {
  /** @type {Map<string, Map<string, {billed: bigint, refunded: bigint}>>} by meter and name */
  const sums = new Map();
  const read = { rows: 0, isWhole: false, since: "" };
  let cursor = "";

  /** @param {{type: "billed" | "refunded", amounts: import("./api.js").Amounts, decided_at: string}} row */
  function add(row) {
    const name = nameOf(row);
    if (name === undefined) {
      return;
    }
    if (!read.since || Date.parse(row.decided_at) < Date.parse(read.since)) {
      read.since = row.decided_at;
    }
    for (const [meter, amount] of Object.entries(row.amounts)) {
      const byName = sums.get(meter) ?? new Map();
      const sum = byName.get(name) ?? { billed: 0n, refunded: 0n };
      sum[row.type] += BigInt(amount);
      sums.set(meter, byName.set(name, sum));
    }
  }

  /** Reads for a moment, from where it left off. One call must end before the next. */
  async function readOn() {
    const untilMs = performance.now() + READ_FOR_MS;
    read.isWhole = false;
    while (!read.isWhole && read.rows < MOST_ROWS && performance.now() < untilMs) {
      const query = new URLSearchParams({ workspace, ...(cursor && { cursor }) });
      const page = await call(`feed?${query}`);
      page.rows.forEach(add);
      cursor = page.next_cursor;
      read.rows += page.rows.length;
      read.isWhole = !page.has_more;
    }
    return read;
  }
  return { sums, readOn };
}
