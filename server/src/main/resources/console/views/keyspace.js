import { call } from "../api.js";
import { patch } from "../patch.js";
import {
  addressForm,
  clock,
  count,
  counted,
  element,
  filtered,
  heading,
  note,
  shape,
  swatch,
  table,
  unconfirmed,
} from "../widgets.js";
import { noWorkspace } from "./no-workspace.js";
import { rangeChanges } from "./range-changes.js";

/** @typedef {import("../api.js").RangeInfo} RangeInfo */

const PARTIAL =
  "Ranges may be missing here: those that no answering node knows may well be unavailable.";
const MAX_BARS = 400;
const MAX_CHANGES = 200;
const MAX_IN_LEGEND = 16;
/** Leaders' hues run from green to violet. Red is kept for ranges without one. */
const NO_LEADER = "hsl(0 85% 45%)";
const FIRST_HUE = 80;
const HUES = 200;
const GOLDEN_RATIO = 0.618;

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const keyspaceView = (parameters) => {
  const workspace = parameters.get("workspace");
  const chart = element("div", {});
  const changes = element("ul", { className: "changes" });
  const list = filtered(
    "Filter by range or node",
    (/** @type {RangeInfo} */ range) => [range.id, range.leader ?? "none", ...range.replicas],
    (ranges) =>
      table(ranges, {
        Range: (range) => `${range.id}${range.pinned ? " (pinned)" : ""}`,
        From: (range) => `${range.first.slice(0, 8)} / ${range.first.slice(16, 20)}`,
        Leader: (range) => range.leader ?? element("span", { className: "down" }, "none"),
        Replicas: (range) =>
          [...range.replicas, ...range.learners.map((name) => `${name} (copying)`)].join(", "),
        MB: (range) => range.bytes / 1e6,
        "Requests/s": (range) => range.requests_per_s,
      }),
  );
  /** @type {RangeInfo[]} */
  let before = [];
  let exists = !workspace;
  let missing = false;
  const lists = element("div", {}, heading("Changes since this page opened"), changes, list.root);
  async function refresh() {
    /** @type {{ranges: RangeInfo[], stale: boolean, partial: boolean}} */
    const { ranges, stale, partial } = await call(
      workspace ? `admin/ranges?workspace=${encodeURIComponent(workspace)}` : "admin/ranges",
    );
    // Any name hashes to some range. Only that range can say whether the workspace exists.
    if (workspace && !exists && ranges[0]?.leader) {
      const path = `workspaces/${encodeURIComponent(workspace)}/limits`;
      const answer = await call(path, { tolerated: ["not_found"] }).catch(() => null);
      exists = answer?.limits !== undefined;
      missing = answer?.status === "not_found";
    }
    if (workspace && missing) {
      lists.hidden = true;
      patch(chart, ...(await noWorkspace("keyspace", workspace)));
      return;
    }
    lists.hidden = ranges.length === 0;
    const time = clock();
    changes.prepend(
      ...rangeChanges(before, ranges)
        .slice(0, MAX_CHANGES)
        .map((change) => element("li", {}, `${time} ${change}`)),
    );
    for (const old of [...changes.children].slice(MAX_CHANGES)) {
      old.remove();
    }
    before = ranges;
    patch(
      chart,
      ...(stale ? [unconfirmed()] : []),
      ...(partial ? [element("p", { className: "warning" }, PARTIAL)] : []),
      ...(ranges.length === 0 ? [heading("The ranges are not known")] : loadChart(ranges, partial)),
    );
    list.show(ranges.toSorted(byUrgency));
  }
  return {
    root: element("section", {}, addressForm("keyspace", parameters, ["workspace"]), chart, lists),
    refresh,
  };
};

/**
 * Ranges without a leader first, then the busiest.
 * @param {RangeInfo} a
 * @param {RangeInfo} b
 */
function byUrgency(a, b) {
  return (
    Number(b.leader === null) - Number(a.leader === null) || b.requests_per_s - a.requests_per_s
  );
}

/**
 * One bar a range in key order; with too many ranges, the most urgent of each run of neighbours.
 * @param {RangeInfo[]} ranges
 * @param {boolean} partial
 */
function loadChart(ranges, partial) {
  const run = Math.max(1, Math.ceil(ranges.length / MAX_BARS));
  const bars = Array.from({ length: Math.ceil(ranges.length / run) }, (_, i) =>
    ranges.slice(i * run, (i + 1) * run).reduce((a, b) => (byUrgency(b, a) < 0 ? b : a)),
  );
  const busiest = ranges.reduce((most, range) => Math.max(most, range.requests_per_s), 0);
  const leaders = [...new Set(ranges.flatMap((range) => range.leader ?? []))].sort();
  const colours = new Map(
    leaders.map((name, i) => [
      name,
      `hsl(${FIRST_HUE + (((i + 1) * GOLDEN_RATIO) % 1) * HUES} 55% 50%)`,
    ]),
  );
  const svg = shape("svg", {
    viewBox: `0 0 ${bars.length} 100`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": "Load by range",
  });
  for (const [i, range] of bars.entries()) {
    const height = range.leader === null ? 100 : 4 + (92 * range.requests_per_s) / (busiest || 1);
    const bar = shape("rect", {
      x: i + 0.08,
      y: 100 - height,
      width: 0.84,
      height,
      fill: colours.get(range.leader ?? "") ?? NO_LEADER,
    });
    bar
      .appendChild(shape("title", {}))
      .append(
        `Range ${range.id}, led by ${range.leader ?? "nobody"}: ${count(range.requests_per_s)} a second`,
      );
    svg.append(bar);
  }
  const leaderless = ranges.filter((range) => range.leader === null).length;
  const legend = [
    ...(leaderless ? [["no leader", NO_LEADER]] : []),
    ...(leaders.length > MAX_IN_LEGEND ? [] : colours),
  ].map(([name, colour]) => element("span", {}, swatch(colour), name));
  const lost = leaderless
    ? `, ${partial ? "at least " : ""}${count(leaderless)} without a leader`
    : "";
  return [
    heading(`${partial ? "At least " : ""}${counted(ranges.length, "range")} in key order${lost}`),
    svg,
    element("div", { className: "legend" }, ...legend),
    note(
      `Colour is the leader and height is load; the busiest range takes ${count(busiest)} requests a second. A range without a leader is red, at full height.`,
    ),
  ];
}
