const report = JSON.parse(document.getElementById("report").textContent);
const UNDECIDED_MS = 1e9;
const MOST_EVENT_LABELS = 8;
const [BLUE, GREEN, ORANGE, RED, GREY] = ["#2563eb", "#15803d", "#d97706", "#dc2626", "#94a3b8"];

const count = (value) => value.toLocaleString("en");
const short = (value) => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const millis = (value) => (value === UNDECIDED_MS ? "undecided" : value.toFixed(1));
const $ = (selector) => document.querySelector(selector);

function add(parent, tag, text = "") {
  const element = parent.appendChild(document.createElement(tag));
  element.textContent = text;
  return element;
}

function heading() {
  document.title = `${report.workload}: Tallyhall bench`;
  $("h1").textContent = report.workload;
  const cpuUs = report.cpu_us_per_decision;
  const cpu = cpuUs === null ? "CPU not known" : `${cpuUs.toFixed(1)} µs of CPU each`;
  $("#setting").textContent =
    `Scale ${report.scale} on ${report.nodes} nodes: ${count(report.decisions_per_s)} decisions a second, ` +
    `${cpu}. Waits run from intended start to final decision, ` +
    `and include the generator's lag (p99 ${millis(report.generator.lag_p99_ms)} ms).`;
  $("#verdict").textContent =
    `Audit of ${count(report.audit.keys)} keys: ${count(report.violations)} violations. ` +
    `The run is ${report.complete ? "complete" : "incomplete"}.`;
  $("#verdict").classList.toggle("failed", report.violations > 0 || !report.complete);
  for (const { promise, workspace, detail } of report.audit.examples) {
    add($("#problems"), "li", `${promise} in ${workspace}: ${detail}`);
  }
  for (const why of report.skipped) add($("#problems"), "li", `Skipped: ${why}`);
}

function summary() {
  const columns = {
    Decided: (group) => count(group.decided),
    Undecided: (group) => count(group.undecided),
    Denied: (group) => count(group.denied),
    "Wrong denials": (group) => count(group.wrong_denials),
    Refusals: (group) => count(group.moving + group.busy),
    "p50 ms": (group) => millis(group.p50_ms),
    "p99 ms": (group) => millis(group.p99_ms),
    "p99.9 ms": (group) => millis(group.p999_ms),
    "Worst second's p99": (group) => millis(group.worst_second_p99_ms),
  };
  const head = add($("#summary table"), "tr");
  for (const title of ["Group", ...Object.keys(columns)]) add(head, "th", title);
  for (const [name, group] of Object.entries(report.groups)) {
    const row = add($("#summary table"), "tr");
    for (const text of [name, ...Object.values(columns).map((cell) => cell(group))]) add(row, "td", text);
  }
}

/** Shades the warm-up and marks each event. */
function backdrop(chart) {
  const { ctx, bbox } = chart;
  const x = (seconds) => chart.valToPos(seconds, "x", true);
  const line = 13 * devicePixelRatio;
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  ctx.fillStyle = "#f1f3f6";
  ctx.fillRect(x(0), bbox.top, x(report.warmup_s) - x(0), bbox.height);
  ctx.font = `${11 * devicePixelRatio}px system-ui, sans-serif`;
  ctx.textAlign = "left";
  ctx.textBaseline = "top";
  ctx.fillStyle = "#5b6575";
  if (report.warmup_s > 0) ctx.fillText(" warm-up", x(0), bbox.top);
  report.events.forEach((event, index) => {
    ctx.globalAlpha = 0.45;
    ctx.fillRect(x(event.at_s), bbox.top, 1, bbox.height);
    ctx.globalAlpha = 1;
    if (report.events.length <= MOST_EVENT_LABELS) {
      ctx.fillText(` ${event.what}`, x(event.at_s), bbox.top + (index % 4) * line);
    }
  });
  ctx.restore();
}

/** Lines are [label, colour, values]; each value stands for stepS seconds. */
function plot(parent, title, stepS, lines, logarithmic = false) {
  const steps = Math.ceil(report.duration_s / stepS);
  const times = Array.from({ length: steps }, (_, step) => (step + 0.5) * stepS);
  const padded = (values) => times.map((_, step) => (step < values.length ? values[step] : 0));
  const box = add(parent, "div");
  const size = () => ({ width: box.clientWidth, height: 230 });
  const chart = new uPlot(
    {
      ...size(),
      title,
      cursor: { sync: { key: "time" } },
      scales: {
        x: { time: false, range: (_, min, max) => [Math.floor(min), Math.ceil(max)] },
        y: logarithmic ? { distr: 3 } : { range: (_, __, max) => [0, max * 1.25 || 1] },
      },
      axes: [
        { values: (_, ticks) => ticks.map((tick) => `${tick} s`), grid: { show: false } },
        { values: (_, ticks) => ticks.map((tick) => (tick === null ? "" : short(tick))), grid: { width: 1 } },
      ],
      series: [
        { label: "second" },
        ...lines.map(([label, stroke]) => ({ label, stroke, width: 1.6, points: { show: false } })),
      ],
      hooks: { drawClear: [backdrop] },
    },
    [times, ...lines.map(([, , values]) => padded(values))],
    box,
  );
  new ResizeObserver(() => chart.setSize(size())).observe(box);
}

function plots(name, group) {
  add($("main"), "h2", name);
  if (group.undecided > 0) {
    add($("main"), "p", "A gap in the waits is a second in which that percentile was never decided.").className = "note";
  }
  const grid = add($("main"), "div");
  grid.className = "plots";
  const seconds = group.by_second;
  const waits = (values) => values.map((ms) => (ms > 0 && ms < UNDECIDED_MS ? ms : null));
  const rate = (values) => values.map((inTenth) => inTenth * 10);
  const tenths = group.by_tenth_of_second;
  const spread = (field) => seconds.spread.map((at) => at[field]);
  plot(grid, "Wait in ms, by second of intended start", 1, [
    ["p50", GREEN, waits(seconds.p50_ms)],
    ["p99", BLUE, waits(group.p99_ms_by_second)],
    ["p99.9", GREY, waits(seconds.p999_ms)],
    ["generator's lag, p99", ORANGE, waits(seconds.generator_lag_p99_ms)],
  ], true);
  plot(grid, "Rate per second, in steps of 100 ms", 0.1, [
    ["decisions", BLUE, rate(tenths.decisions)],
    ["refusals", RED, rate(tenths.refusals)],
    ["retries", ORANGE, rate(tenths.retries)],
  ]);
  if (spread("ranges").some((ranges) => ranges > 1)) {
    plot(grid, "Ranges, and the nodes that lead them", 1, [
      ["ranges", BLUE, spread("ranges")],
      ["leading nodes", GREEN, spread("leaders")],
    ]);
  }
  if (group.denied > 0) {
    plot(grid, "Denials per second", 1, [["denials", RED, seconds.denials]]);
    const left = seconds.unspent.map((units) => Math.max(units, 1));
    plot(grid, "Budget left on the limits that denied", 1, [["units", GREEN, left]], true);
  }
}

function events() {
  if (report.events.length === 0) return;
  add($("main"), "h2", "Events");
  const list = add($("main"), "ul");
  for (const event of report.events) {
    add(list, "li", `At ${event.at_s.toFixed(1)} s: ${event.what} (took ${event.took_s.toFixed(2)} s)`);
  }
}

heading();
summary();
for (const [name, group] of Object.entries(report.groups)) plots(name, group);
events();
