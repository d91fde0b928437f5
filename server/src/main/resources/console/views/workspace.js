import { call, pages } from "../api.js";
import { patch } from "../patch.js";
import {
  address,
  addressForm,
  amountOf,
  amounts,
  count,
  element,
  filtered,
  heading,
  note,
  table,
} from "../widgets.js";
import { noWorkspace } from "./no-workspace.js";

/** @typedef {{key: string, amounts: import("../api.js").Amounts, decided_at: string, expires_at: string, limits?: string[], share: number | null}} Hold */
/** @typedef {{range: number, name: string, free: number, used: number}} Allotment */

const MAX_RANGES = 256;
const MAX_HOLD_PAGES = 10;
const LISTS_WAIT_MS = 1_000;
const PERCENT = new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 1 });

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const workspaceView = (parameters) => {
  const workspace = parameters.get("workspace");
  const loading = note("Loading…");
  const summary = element("div", {}, loading);
  const details = workspaceDetails(workspace ?? "");
  async function refresh() {
    try {
      patch(summary, ...(await (workspace ? details.read() : someWorkspaces())));
    } finally {
      if (loading.textContent === "Loading…") {
        loading.textContent = "This could not be read.";
      }
    }
  }
  const form = addressForm("workspace", parameters, ["workspace"]);
  return { root: element("section", {}, form, summary, details.root), refresh };
};

async function someWorkspaces() {
  const { items, more } = await pages("workspaces", "workspaces", 1);
  const list = table(items.sort(), {
    Workspace: (workspace) =>
      element("a", { href: address("workspace", { workspace }) }, workspace),
  });
  return more ? [list, note("There are more. Type a name to see one.")] : [list];
}

/**
 * The two long lists. Reading fills them, and gives what stands above them.
 * @param {string} workspace
 */
function workspaceDetails(workspace) {
  const path = `workspaces/${encodeURIComponent(workspace)}`;
  const holds = holdList(workspace);
  const allotments = allotmentList();
  const holdsTitle = element("div", {});
  const allotmentsTitle = element("div", {});
  const root = element(
    "div",
    { hidden: true },
    holdsTitle,
    holds.root,
    allotmentsTitle,
    allotments.root,
  );
  /** @type {Promise<void> | null} */
  let reading = null;
  /** @type {Error | null} */
  let failure = null;
  /** @param {any[]} usage */
  async function readLists(usage) {
    const asOf = `Read from ${new Date().toLocaleTimeString("en-GB")} on.`;
    const [held, allotted] = await Promise.all([
      pages(`${path}/holds`, "holds", MAX_HOLD_PAGES, { page_size: "1000" }),
      pages(`${path}/allotments`, "allotments", MAX_RANGES),
    ]);
    patch(
      holdsTitle,
      heading("Open holds, the largest first"),
      note(asOf),
      ...unread(held.more, `${count(held.items.length)} holds`),
    );
    holds.show(largestFirst(held.items, usage));
    const [home] = allotted.items;
    patch(
      allotmentsTitle,
      heading("Allotments by range"),
      note(home ? `${asOf} Range ${home.range} is home: what it has free is the pool.` : asOf),
      ...unread(allotted.more, `${MAX_RANGES} ranges`),
    );
    allotments.show(allotted.items);
    root.hidden = false;
  }
  async function read() {
    const { usage, status } = await call(`${path}/usage`, { tolerated: ["not_found"] });
    if (status === "not_found") {
      root.hidden = true;
      return noWorkspace("workspace", workspace);
    }
    // The lists take a call for each range, so a long read goes on through several refreshes.
    reading ??= readLists(usage)
      .then(
        () => null,
        (error) => error,
      )
      .then((outcome) => {
        failure = outcome;
        reading = null;
      });
    await Promise.race([reading, new Promise((resume) => setTimeout(resume, LISTS_WAIT_MS))]);
    if (failure) {
      throw failure;
    }
    const subjects = element("a", { href: address("subject", { workspace }) }, "Usage by subject");
    return [heading("Usage"), usageTable(usage), element("p", {}, subjects)];
  }
  return { root, read };
}

/**
 * @param {boolean} more
 * @param {string} read
 */
function unread(more, read) {
  return more
    ? [element("p", { className: "warning" }, `Only ${read} were read. There are more.`)]
    : [];
}

/** @param {any[]} usage */
export function usageTable(usage) {
  return table(usage, {
    Limit: (limit) => limit.name,
    Taken: (limit) =>
      element("meter", { max: limit.limit, value: (limit.in_window ?? limit.used) + limit.held }),
    Size: (limit) => limit.limit,
    Used: (limit) => limit.in_window ?? limit.used,
    Held: (limit) => limit.held,
    Remaining: (limit) => limit.remaining,
    Overage: (limit) => limit.overage,
    Refunded: (limit) => limit.refunded,
    Resets: (limit) => limit.period_end ?? "never",
  });
}

/**
 * Meters have different units, so holds are compared by their largest share of any limit. A hold
 * takes room only on the limits, and in the periods, that admitted it.
 * @param {Hold[]} holds
 * @param {{name: string, meter: string, limit: number, period_start: string | null}[]} usage
 */
function largestFirst(holds, usage) {
  /** @param {Hold} hold */
  const share = (hold) => {
    const shares = usage
      .filter(
        ({ name, meter }) => hold.limits?.includes(name) ?? Object.hasOwn(hold.amounts, meter),
      )
      .filter(
        ({ period_start: start }) => !start || Date.parse(start) <= Date.parse(hold.decided_at),
      )
      .map(({ meter, limit }) => amountOf(hold.amounts, meter) / (limit || 1));
    return shares.length === 0 ? null : Math.max(...shares);
  };
  return holds
    .map((hold) => ({ ...hold, share: share(hold) }))
    .sort(
      (a, b) =>
        (b.share ?? -1) - (a.share ?? -1) || Date.parse(a.decided_at) - Date.parse(b.decided_at),
    );
}

/**
 * Only a hold that takes all of a limit reads 100%.
 * @param {number} share
 */
function percent(share) {
  return PERCENT.format(share < 1 ? Math.min(share, 0.999) : share);
}

/** @param {string} workspace */
function holdList(workspace) {
  return filtered(
    "Filter holds by key",
    (/** @type {Hold} */ hold) => [hold.key],
    (holds) =>
      table(holds, {
        Key: ({ key }) => element("a", { href: address("key", { workspace, key }) }, key),
        Amounts: (hold) => amounts(hold.amounts),
        "Of a limit": (hold) => (hold.share === null ? "none in this period" : percent(hold.share)),
        Since: (hold) => hold.decided_at,
        Expires: (hold) => hold.expires_at,
      }),
  );
}

function allotmentList() {
  return filtered(
    "Filter by range or limit",
    (/** @type {Allotment} */ share) => [share.range, share.name],
    (shares) =>
      table(shares, {
        Range: (share) => String(share.range),
        Limit: (share) => share.name,
        Free: (share) => share.free,
        "Used and overage": (share) => share.used,
      }),
  );
}
