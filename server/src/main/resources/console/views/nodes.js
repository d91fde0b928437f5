import { call } from "../api.js";
import { count, element, filtered, heading, table, tiles } from "../widgets.js";

/** @typedef {import("../api.js").NodeInfo} NodeInfo */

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
        Replicas: (node) => node.replicas,
        Leads: (node) => node.leaders,
        "Requests/s": (node) => node.requests_per_s,
      }),
  );
  async function refresh() {
    /** @type {[any, {nodes: NodeInfo[]}]} */
    const [status, { nodes }] = await Promise.all([call("admin/status"), call("admin/nodes")]);
    health.replaceChildren(
      tiles({
        "nodes up": `${count(status.nodes_up)} of ${count(status.nodes)}`,
        "requests a second": count(nodes.reduce((sum, node) => sum + node.requests_per_s, 0)),
        ranges: count(status.ranges),
        "short of replicas": count(status.under_replicated),
        moving: count(status.moving),
        unavailable: count(status.unavailable.length),
      }),
    );
    if (status.unavailable.length > 0) {
      health.append(
        heading("Ranges that cannot decide"),
        table(status.unavailable, {
          Range: (wait) => String(wait.range),
          "Waits for": (wait) => wait.waits_for,
        }),
      );
    }
    // Trouble first: in a large cluster it would otherwise be below the rows that are shown.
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
