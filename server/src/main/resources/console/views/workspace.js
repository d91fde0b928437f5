import { call, openHolds, pages, pathOf } from "../api.js";
import { patch } from "../patch.js";
import {
  address,
  addressForm,
  amountOf,
  amounts,
  clock,
  count,
  element,
  filtered,
  heading,
  instant,
  note,
  remark,
  table,
} from "../widgets.js";
import { customer, grantList } from "./customer.js";
import { deletedWorkspace } from "./deleted-workspace.js";
import { endedPeriods, periodsOfADay } from "./ended-periods.js";
import { historyPlot } from "./history.js";
import { holdOwners } from "./hold-owners.js";
import { noWorkspace } from "./no-workspace.js";
import { workspaceList } from "./workspace-list.js";

/** @typedef {{key: string, amounts: import("../api.js").Amounts, decided_at: string, expires_at: string, limits?: string[], share: number | null, of?: string, own?: string[]}} Hold */
/** @typedef {{range: number, name: string, free: number, used: number}} Allotment */

const MAX_RANGES = 256;
const LISTS_WAIT_MS = 1_000;
const PERCENT = new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 1 });

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const workspaceView = (parameters) => {
  const workspace = parameters.get("workspace");
  if (!workspace) {
    return workspaceList();
  }
  const loading = note("Loading…");
  const summary = element("div", {}, loading);
  const details = workspaceDetails(workspace);
  async function refresh() {
    try {
      patch(summary, ...(await details.read()));
    } finally {
      if (loading.textContent === "Loading…") {
        loading.textContent = "This could not be read.";
      }
    }
  }
  const form = addressForm("workspace", parameters, ["workspace"]);
  return { root: element("section", {}, form, summary, details.root), refresh };
};

/**
 * The plot and the long lists. Reading fills them, and gives what stands above them.
 * @param {string} workspace
 */
function workspaceDetails(workspace) {
  const path = pathOf(workspace);
  const grants = grantList(workspace);
  const ended = element("div", {});
  const ofADay = periodsOfADay(workspace);
  const plot = historyPlot(workspace);
  const holds = holdList(workspace);
  const allotments = allotmentList();
  const holdsTitle = element("div", {});
  const allotmentsTitle = element("div", {});
  const lists = element(
    "div",
    { hidden: true },
    holdsTitle,
    holds.root,
    allotmentsTitle,
    allotments.root,
  );
  const forbidden = element(
    "p",
    { className: "note", hidden: true },
    "Holds and allotments need a token with the scope “read”.",
  );
  const root = element("div", {}, grants.root, ended, ofADay.root, plot.root, forbidden, lists);
  /** @type {Promise<void> | null} */
  let reading = null;
  /** @type {Error | null} */
  let failure = null;
  /**
   * @param {any[]} usage
   * @param {any[]} limits
   */
  async function readLists(usage, limits) {
    const asOf = `Read from ${clock()} on.`;
    const [held, allotted] = await Promise.all([
      openHolds(workspace),
      pages(`${path}/allotments`, "allotments", MAX_RANGES),
      grants.refresh(limits),
      endedPeriods(workspace, { unlessEmpty: true }).then((list) => patch(ended, ...list)),
      ofADay.refresh(),
    ]);
    forbidden.hidden = Boolean(held && allotted);
    if (!held || !allotted) {
      return;
    }
    patch(
      holdsTitle,
      heading("Open holds, the largest first"),
      note(asOf),
      ...unread(held.more, `${count(held.items.length)} holds`),
    );
    const holdsShown = holds.show(
      largestFirst(
        held.items,
        usage.filter((row) => !row.deleted),
      ).map((hold) => ({
        ...hold,
        own: limits.filter((it) => it.per && hold.limits?.includes(it.name)).map((it) => it.name),
      })),
    );
    const [home] = allotted.items;
    patch(
      allotmentsTitle,
      heading("Allotments by range"),
      note(home ? `${asOf} Range ${home.range} is home: what it has free is the pool.` : asOf),
      ...unread(allotted.more, `${MAX_RANGES} ranges`),
    );
    // These keep all their budget at home, where "free" is not their room.
    const unallotted = limits.filter((it) => it.sliding || it.soft).map((it) => it.name);
    allotments.show(allotted.items.filter(({ name }) => !unallotted.includes(name)));
    lists.hidden = false;
    await holdsShown;
  }
  async function read() {
    const [{ usage }, { limits }, settings] = await Promise.all(
      ["/usage?include_deleted=true", "/limits", "?include_deleted=true"].map((part) =>
        call(path + part, { tolerated: ["not_found"] }),
      ),
    );
    root.hidden = !usage || !limits || !settings.ok || Boolean(settings.deleted);
    if (root.hidden) {
      return settings.deleted
        ? deletedWorkspace(workspace, settings, usage ?? [])
        : noWorkspace("workspace", workspace);
    }
    // The lists take a call for each range, so a long read goes on through several refreshes.
    reading ??= readLists(usage, limits)
      .then(
        () => null,
        (error) => error,
      )
      .then((outcome) => {
        failure = outcome;
        reading = null;
      });
    plot.refresh(settings.itemise);
    await Promise.race([reading, new Promise((resume) => setTimeout(resume, LISTS_WAIT_MS))]);
    if (failure) {
      throw failure;
    }
    return customer(workspace, settings, limits, usage);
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
      .map(({ name, meter, limit }) => ({
        of: name,
        share: amountOf(hold.amounts, meter) / (limit || 1),
      }));
    return shares.sort((a, b) => b.share - a.share)[0] ?? { share: null };
  };
  return holds
    .map((hold) => ({ ...hold, ...share(hold) }))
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

/**
 * The sizes of a subject's own limits are on its page.
 * @param {Hold} hold
 */
function shareCell({ share, of, own = [] }) {
  const subjects = own.length > 0 ? `its subject's own ${own.join(", ")}` : "";
  if (share === null) {
    return subjects ? `on ${subjects}` : "none in this period";
  }
  return remark(percent(share), `of ${of}${subjects && `, and on ${subjects}`}`);
}

/** @param {string} workspace */
function holdList(workspace) {
  const owners = holdOwners(workspace);
  /** @type {Hold[]} */
  let onThePage = [];
  const list = filtered(
    "Filter holds by key",
    (/** @type {Hold} */ hold) => [hold.key],
    (holds) => {
      onThePage = holds;
      return table(holds, {
        Key: ({ key }) => element("a", { href: address("key", { workspace, key }) }, key),
        Amounts: (hold) => amounts(hold.amounts),
        "Of a limit": shareCell,
        Since: (hold) => instant(hold.decided_at),
        Expires: (hold) => instant(hold.expires_at),
        ...(onThePage.some(owners.isOwned) && { Subject: owners.cell }),
      });
    },
    "holds",
  );
  return {
    root: list.root,
    /** @param {Hold[]} holds */
    async show(holds) {
      list.show(holds);
      await owners.learn(onThePage);
      list.show(holds);
    },
  };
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
