/** Builds elements from text nodes only, so that a name or a key can never become markup. */
import { patch } from "./patch.js";

/** @typedef {Node | string} Content */
/** @typedef {{root: HTMLElement, refresh: () => Promise<void>}} View */

const MAX_ROWS = 100;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Content} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** @param {number} value */
export function count(value) {
  return Math.round(value).toLocaleString("en");
}

/** @param {import("./api.js").Amounts} byMeter */
export function amounts(byMeter) {
  return Object.entries(byMeter)
    .map(([meter, amount]) => `${count(amount)} ${meter}`)
    .join(", ");
}

/**
 * A meter may be named like a property that every object has.
 * @param {import("./api.js").Amounts} byMeter
 * @param {string} meter
 */
export function amountOf(byMeter, meter) {
  return new Map(Object.entries(byMeter)).get(meter) ?? 0;
}

/** @param {string} text */
export function note(text) {
  return element("p", { className: "note" }, text);
}

/** @param {string} text */
export function verdict(text) {
  return element("p", { className: "verdict" }, text);
}

/** For figures that the node gave, but could not confirm. */
export function unconfirmed() {
  return element(
    "p",
    { className: "warning" },
    "The directory could not confirm these figures, so they may be out of date.",
  );
}

/** @param {string} text */
export function heading(text) {
  return element("h2", {}, text);
}

/** @param {Record<string, string>} figures by label */
export function tiles(figures) {
  const each = Object.entries(figures).map(([label, figure]) =>
    element("div", { className: "tile" }, element("b", {}, figure), label),
  );
  return element("div", { className: "tiles" }, ...each);
}

/**
 * Shows the first rows only, which keeps a page quick however large the cluster.
 * @template Row
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Content | number>} columns by title
 */
export function table(rows, columns) {
  const shown = rows.slice(0, MAX_ROWS);
  if (shown.length === 0) {
    return note("None.");
  }
  const fields = Object.values(columns);
  const aligned = fields.map((field) => ({
    className: shown.some((row) => typeof field(row) === "number") ? "number" : "",
  }));
  /** @param {Row} row */
  const line = (row) => {
    const cells = fields
      .map((field) => field(row))
      .map((value, i) =>
        element("td", { ...aligned[i] }, typeof value === "number" ? count(value) : value),
      );
    const made = element("tr", {}, ...cells);
    made.dataset.key = cells[0]?.textContent;
    return made;
  };
  const grid = element(
    "table",
    {},
    element(
      "thead",
      {},
      element(
        "tr",
        {},
        ...Object.keys(columns).map((title, i) => element("th", { ...aligned[i] }, title)),
      ),
    ),
    element("tbody", {}, ...shown.map(line)),
  );
  const cut =
    rows.length > MAX_ROWS ? [note(`The first ${MAX_ROWS} of ${count(rows.length)}.`)] : [];
  return element("div", { className: "scrolls" }, grid, ...cut);
}

/**
 * A search box above the rows that contain its text.
 * @template Row
 * @param {string} label
 * @param {(row: Row) => unknown[]} searched
 * @param {(rows: Row[]) => Node} draw
 */
export function filtered(label, searched, draw) {
  /** @type {Row[]} */
  let all = [];
  const results = element("div", {});
  const redraw = () =>
    patch(results, draw(all.filter((row) => searched(row).join(" ").includes(box.value.trim()))));
  const box = element("input", {
    type: "search",
    placeholder: label,
    ariaLabel: label,
    oninput: redraw,
  });
  return {
    root: element("div", {}, box, results),
    /** @param {Row[]} rows */
    show(rows) {
      all = rows;
      redraw();
    },
  };
}

/**
 * @param {string} view
 * @param {Record<string, string>} parameters
 */
export function address(view, parameters) {
  return `#${view}?${new URLSearchParams(parameters)}`;
}

/**
 * A form that keeps its fields in the page's address, so that a result can be linked to.
 * @param {string} view
 * @param {URLSearchParams} parameters
 * @param {string[]} names
 */
export function addressForm(view, parameters, names) {
  const inputs = names.map((name) =>
    element("input", {
      name,
      placeholder: name,
      ariaLabel: name,
      value: parameters.get(name) ?? "",
    }),
  );
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = address(
      view,
      Object.fromEntries(inputs.map((input) => [input.name, input.value])),
    );
  };
  return element("form", { onsubmit }, ...inputs, element("button", { type: "submit" }, "Show"));
}
