import { call } from "../api.js";
import { patch } from "../patch.js";
import {
  count,
  counted,
  element,
  filtered,
  heading,
  note,
  table,
  tiles,
  unconfirmed,
} from "../widgets.js";

/** @typedef {import("../api.js").NodeInfo} NodeInfo */

const MAX_NAMED = 3;
const PARTIAL = "Only part of the cluster could be asked. More may be down than is counted.";
const CUT_OFF =
  "This node reaches no majority. If it is cut off, those that it counts as down may be deciding: ask one of them.";

/** @type {Record<string, string>} */
const STATES = {
  healthy: "Healthy",
  degraded: "Degraded, but every range decides",
  restoring: "A restore is unfinished",
  partly_unavailable: "Unavailable in part",
  unavailable: "Unavailable: no range can decide",
};

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const nodesView = () => {
  const health = element("div", {});
  const list = filtered(
    "Filter by name, zone or state",
    (/** @type {NodeInfo} */ node) => [node.name, node.zone, node.host, node.state],
    (nodes) =>
      table(nodes, {
        Node: (node) => node.name,
        State: (node) => element("span", { className: node.state }, node.state),
        Zone: (node) => node.zone,
        Host: (node) => node.host,
        Replicas: (node) => (node.state === "down" ? "?" : node.replicas),
        Leads: (node) => node.leaders,
        "Requests/s": (node) => node.requests_per_s,
      }),
  );
  async function refresh() {
    // In this order, so that the list lacks no death that the totals have.
    const status = await call("admin/status");
    /** @type {{nodes: NodeInfo[]}} */
    const { nodes } = await call("admin/nodes");
    const up = Math.min(status.nodes_up, nodes.filter((node) => node.state !== "down").length);
    const atLeast = status.partial ? "at least " : "";
    patch(
      health,
      element("p", { className: `verdict ${status.state}` }, stateText(status)),
      ...(status.stale ? [unconfirmed()] : []),
      ...(mayBeCutOff(status) ? [element("p", { className: "warning" }, CUT_OFF)] : []),
      ...(status.partial ? [element("p", { className: "warning" }, PARTIAL)] : []),
      tiles({
        "nodes up": `${count(up)} of ${count(status.nodes)}${status.partial ? "+" : ""}`,
        "requests a second": count(nodes.reduce((sum, node) => sum + node.requests_per_s, 0)),
        ranges: atLeast + count(status.ranges),
        "short of replicas": atLeast + count(status.under_replicated),
        moving: count(status.moving),
        unavailable: atLeast + count(status.unavailable_ranges),
      }),
      ...(status.directory_under_replicated ? [note("The directory is short of replicas.")] : []),
      ...status.full.map((/** @type {{node: string, lacks: string}} */ full) =>
        note(`${full.node} has no room for new keys (${full.lacks.replace("_", " ")}).`),
      ),
      ...status.slow.map((/** @type {{node: string, cause: string}} */ slow) =>
        note(`${slow.node} is slow (${slow.cause}), and hands over its leadership.`),
      ),
      ...(status.expired ?? []).map((/** @type {string} */ node) =>
        note(`${node} takes no new connection: by its clock, its certificate is not valid.`),
      ),
      ...(status.risks ?? []).map((/** @type {string} */ risk) => note(`Risk: ${risk}.`)),
      ...waits(status),
    );
    // Unhealthy nodes go first, because only the first rows are shown.
    list.show(
      nodes.toSorted(
        (a, b) =>
          Number(a.state === "up") - Number(b.state === "up") ||
          a.name.localeCompare(b.name, "en", { numeric: true }),
      ),
    );
  }
  return { root: element("section", {}, health, list.root), refresh };
};

/** @typedef {{state: string, stale: boolean, partial: boolean, nodes: number, nodes_up: number}} Status */

/** @param {Status} status */
function mayBeCutOff({ stale, nodes, nodes_up }) {
  return stale && 2 * nodes_up <= nodes;
}

/** @param {Status} status */
function stateText(status) {
  const { state, partial } = status;
  if (state === "unavailable" && mayBeCutOff(status)) {
    return "Unavailable through this node";
  }
  if (partial && state === "degraded") {
    return "Degraded, or worse";
  }
  return partial && state === "unavailable"
    ? "Unavailable: no range that this node knows of can decide"
    : (STATES[state] ?? state);
}

/** @param {{unavailable: {range: number, waits_for: string}[], unavailable_ranges: number}} status */
function waits({ unavailable, unavailable_ranges }) {
  const unlisted = unavailable_ranges - unavailable.filter((wait) => wait.range !== 0).length;
  // Grouped by cause, since one dead node stops many ranges.
  const reasons = [...Map.groupBy(unavailable, (wait) => wait.waits_for)];
  return unavailable.length === 0
    ? []
    : [
        heading("Ranges that cannot decide"),
        table(reasons, {
          "Waiting for": ([reason]) => reason,
          Ranges: ([, each]) =>
            each
              .slice(0, MAX_NAMED)
              .map((wait) => wait.range || "the directory")
              .join(", ") + (each.length > MAX_NAMED ? ` and ${each.length - MAX_NAMED} more` : ""),
        }),
        ...(unlisted > 0 ? [note(`This leaves out ${counted(unlisted, "more range")}.`)] : []),
      ];
}
