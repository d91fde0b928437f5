/** Plots a workspace's itemised usage by day or hour, with a colour for each value of a label. */
import { call, pathOf } from "../api.js";
import { patch } from "../patch.js";
import {
  address,
  amountOf,
  clock,
  count,
  element,
  heading,
  instant,
  note,
  remembered,
  shape,
  swatch,
  table,
} from "../widgets.js";

/** @typedef {{start: string, labels: Record<string, string>, amounts: import("../api.js").Amounts}} Row */
/** @typedef {{name: string, total: bigint, byStart: Map<number, bigint>}} Series */

const DAYS = { lengthMs: 86_400_000, kept: 40 };
const HOURS = { lengthMs: 3_600_000, kept: 48 };
const COLOURS = [
  "#3b76e0",
  "#e69f00",
  "#009e73",
  "#cc79a7",
  "#56b4e9",
  "#d55e00",
  "#8d6bd8",
  "#8a93a1",
];
const LABEL_NAME = /^[a-z0-9][a-z0-9_.-]{0,63}$/;
/** A read takes a call for each range. */
const READ_EVERY_MS = 10_000;

/** @param {string} workspace */
export function historyPlot(workspace) {
  const by = remembered(
    "by",
    element(
      "select",
      { ariaLabel: "Step" },
      element("option", { value: "" }, "By day"),
      element("option", { value: "hour" }, "By hour"),
    ),
    read,
  );
  const label = remembered(
    "label",
    element("input", { ariaLabel: "Label", placeholder: "By a label, such as model" }),
    read,
  );
  const plots = element("div", {});
  const root = element(
    "div",
    { hidden: true },
    heading("Usage over time"),
    element("div", { className: "buttons" }, by, label),
    plots,
  );
  const bySubject = element(
    "a",
    { href: address("subject", { workspace }) },
    "the largest subjects",
  );
  let reads = 0;
  let hasHistory = false;
  let readAt = Number.NEGATIVE_INFINITY;

  async function read() {
    const own = ++reads;
    const group = label.value.trim();
    const query = new URLSearchParams({ by: by.value || "day", ...(group && { group }) });
    readAt = performance.now();
    const asOf = `Read at ${clock()}, and again every ${READ_EVERY_MS / 1_000} s, so it may lag the figures above.`;
    // A node refuses these two unless the caller sends them as labels too.
    const tolerated = ["subject", "member"].includes(group) ? ["invalid"] : [];
    const drawn =
      group && !LABEL_NAME.test(group)
        ? [note("A label's name has only small letters, digits, “_”, “.” and “-”.")]
        : await call(`${pathOf(workspace)}/usage/history?${query}`, { tolerated }).then(
            ({ ok, history = [] }) => {
              hasHistory ||= history.length > 0;
              return !ok
                ? [
                    element(
                      "p",
                      {},
                      "The plot knows only labels, and not whose work it is. See ",
                      bySubject,
                    ),
                  ]
                : [note(asOf), ...draw(history, group, by.value ? HOURS : DAYS)];
            },
            (error) => [
              element("p", { className: "warning" }, `This could not be read. ${error.message}`),
            ],
          );
    if (own === reads) {
      patch(plots, ...drawn);
    }
  }

  return {
    root,
    /** @param {boolean} itemises */
    refresh(itemises) {
      // What was itemised before a change of plan is still kept.
      root.hidden = !itemises && !hasHistory;
      if (performance.now() - readAt >= READ_EVERY_MS) {
        read();
      }
    },
  };
}

/**
 * @param {Row[]} rows
 * @param {string} label
 * @param {typeof DAYS} step
 */
function draw(rows, label, step) {
  const meters = [...new Set(rows.flatMap((row) => Object.keys(row.amounts)))].sort();
  if (meters.length === 0) {
    return [note("No work was itemised in this time.")];
  }
  // This machine's clock may differ from the cluster's, and must hide no row.
  const times = [...new Set(rows.map((row) => Date.parse(row.start)))];
  const widthMs = (step.kept - 1) * step.lengthMs;
  const lastMs = Math.max(
    ...times,
    Math.min(Math.min(...times) + widthMs, Date.now() - (Date.now() % step.lengthMs)),
  );
  const starts = Array.from({ length: step.kept }, (_, i) => lastMs - widthMs + i * step.lengthMs);
  /** @param {number} ms */
  const named = (ms) =>
    instant(new Date(ms).toISOString()).replace(step === DAYS ? " 00:00" : /$/, "");
  return meters.map((meter) => plot(meter, label, seriesOf(rows, meter, label), starts, named));
}

/**
 * The largest first. Those for which there is no colour share the last.
 * @param {Row[]} rows
 * @param {string} meter
 * @param {string} label
 * @returns {Series[]}
 */
function seriesOf(rows, meter, label) {
  /** @type {(name: string, own: Row[]) => Series & {own: Row[]}} */
  const sum = (name, own) => {
    const series = { name, own, total: 0n, byStart: new Map() };
    for (const { start, amounts } of own) {
      const [ms, amount] = [Date.parse(start), BigInt(amountOf(amounts, meter))];
      series.byStart.set(ms, (series.byStart.get(ms) ?? 0n) + amount);
      series.total += amount;
    }
    return series;
  };
  const all = [...Map.groupBy(rows, (row) => Object.values(row.labels)[0])]
    .map(([value, own]) => sum(value ?? (label ? `(no ${label})` : meter), own))
    .filter((series) => series.total > 0)
    .sort((a, b) => Number(b.total - a.total));
  const rest = all.length > COLOURS.length ? all.splice(COLOURS.length - 1) : [];
  return rest.length > 0
    ? [
        ...all,
        sum(
          `(${rest.length} more)`,
          rest.flatMap((series) => series.own),
        ),
      ]
    : all;
}

/**
 * @param {string} meter
 * @param {string} label
 * @param {Series[]} series
 * @param {number[]} starts
 * @param {(ms: number) => string} named
 */
function plot(meter, label, series, starts, named) {
  const highest = starts
    .map((ms) => series.reduce((sum, each) => sum + (each.byStart.get(ms) ?? 0n), 0n))
    .sort((a, b) => Number(b - a))[0];
  const svg = shape("svg", {
    viewBox: `0 0 ${starts.length} 100`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `Usage of ${meter}`,
  });
  for (const [x, ms] of starts.entries()) {
    let top = 100;
    for (const [i, { name, byStart }] of series.entries()) {
      const amount = byStart.get(ms) ?? 0n;
      if (amount > 0) {
        const height = (100 * Number(amount)) / Number(highest);
        top -= height;
        const bar = svg.appendChild(
          shape("rect", { x: x + 0.08, y: top, width: 0.84, height, fill: COLOURS[i] }),
        );
        bar.appendChild(shape("title", {})).append(`${named(ms)}, ${name}: ${count(amount)}`);
      }
    }
  }
  const total = series.reduce((sum, each) => sum + each.total, 0n);
  const legend = table(series, {
    [`Label ${label}`]: (each) =>
      element("span", {}, swatch(COLOURS[series.indexOf(each)]), each.name),
    Total: (each) => element("span", { className: "number" }, count(each.total)),
  });
  return element(
    "figure",
    {},
    element(
      "figcaption",
      {},
      element("b", {}, `${count(total)} ${meter}`),
      ` before refunds. The tallest bar is ${count(highest)}.`,
    ),
    svg,
    element(
      "div",
      { className: "axis" },
      ...[starts[0], starts[starts.length - 1]].map((ms) => element("span", {}, named(ms))),
    ),
    ...(label ? [legend] : []),
  );
}
