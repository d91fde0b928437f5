import { call, pages } from "../api.js";
import { patch } from "../patch.js";
import { address, addressForm, amounts, element, heading, note, table } from "../widgets.js";

const MAX_LISTED = 50;
const MAX_ALLOTMENTS = 256;

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const workspaceView = (parameters) => {
  const workspace = parameters.get("workspace");
  const details = element("div", {}, note("Loading…"));
  return {
    root: element("section", {}, addressForm("workspace", parameters, ["workspace"]), details),
    refresh: async () =>
      patch(details, ...(await (workspace ? describe(workspace) : someWorkspaces()))),
  };
};

async function someWorkspaces() {
  const { items, more } = await pages("workspaces", "workspaces", MAX_LISTED);
  const list = table(items.sort(), {
    Workspace: (workspace) =>
      element("a", { href: address("workspace", { workspace }) }, workspace),
  });
  return more ? [list, note("There are more. Type a name to see one.")] : [list];
}

/** @param {string} workspace */
async function describe(workspace) {
  const path = `workspaces/${encodeURIComponent(workspace)}`;
  const [{ usage }, allotments, holds] = await Promise.all([
    call(`${path}/usage`),
    pages(`${path}/allotments`, "allotments", MAX_ALLOTMENTS),
    pages(`${path}/holds`, "holds", MAX_LISTED),
  ]);
  return [
    heading("Usage"),
    table(/** @type {any[]} */ (usage), {
      Limit: (limit) => limit.name,
      Taken: (limit) => element("meter", { max: limit.limit, value: limit.used + limit.held }),
      Size: (limit) => limit.limit,
      Used: (limit) => limit.used,
      Held: (limit) => limit.held,
      Remaining: (limit) => limit.remaining,
      Overage: (limit) => limit.overage,
      Resets: (limit) => limit.period_end ?? "never",
    }),
    heading("Allotments by range"),
    note("The first range is home: what it has free is the pool."),
    table(allotments.items, {
      Range: (share) => String(share.range),
      Limit: (share) => share.name,
      Free: (share) => share.free,
      Used: (share) => share.used,
    }),
    heading(holds.more ? `The first ${MAX_LISTED} open holds` : "Open holds"),
    table(holds.items, {
      Key: (hold) => element("a", { href: address("key", { workspace, key: hold.key }) }, hold.key),
      Amounts: (hold) => amounts(hold.amounts),
      Since: (hold) => hold.decided_at,
      Expires: (hold) => hold.expires_at,
    }),
  ];
}
