/** Builds elements from text nodes only, so that a name or a key can never become markup. */
import { patch } from "./patch.js";

/** @typedef {Node | string} Content */
/** @typedef {{root: HTMLElement, refresh: () => Promise<void>}} View */

const INSTANT = /^\d{4}-\d\d-\d\d \d\d:.* UTC$/;
export const MAX_ROWS = 100;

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

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
export function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    made.setAttribute(name, String(value));
  }
  return made;
}

/** @param {string} colour */
export function swatch(colour) {
  const made = shape("svg", { class: "swatch", fill: colour, viewBox: "0 0 1 1" });
  made.append(shape("circle", { cx: 0.5, cy: 0.5, r: 0.5 }));
  return made;
}

/** @param {number | bigint} value */
export function count(value) {
  return (typeof value === "bigint" ? value : Math.round(value)).toLocaleString("en");
}

/**
 * @param {number} value
 * @param {string} noun
 */
export function counted(value, noun) {
  return `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/**
 * Every time on the page is in UTC, and says so.
 * @param {string} text RFC 3339, or "never"
 */
export function instant(text) {
  return text === "never"
    ? text
    : new Date(text)
        .toISOString()
        .replace("T", " ")
        .replace(/(:00\.000|\.\d+)Z$/, " UTC");
}

export function clock() {
  return `${new Date().toISOString().slice(11, 19)} UTC`;
}

/**
 * A cell's value, with a few words below it.
 * @param {string | number} value
 * @param {string} words
 */
export function remark(value, words) {
  const isNumber = typeof value === "number";
  return element(
    "span",
    { className: isNumber ? "number" : "" },
    isNumber ? count(value) : value,
    " ",
    element("small", {}, words),
  );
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
  const titles = Object.keys(columns);
  const fields = Object.values(columns);
  const aligned = fields.map((field) => ({
    className: kindOf(shown.map(field)),
  }));
  /** @param {Row} row */
  const line = (row) => {
    const cells = fields
      .map((field) => field(row))
      .map((value, i) =>
        element("td", { ...aligned[i] }, typeof value === "number" ? count(value) : value),
      );
    for (const [i, cell] of cells.entries()) {
      cell.dataset.title = titles[i];
    }
    const made = element("tr", {}, ...cells);
    made.dataset.key = cells[0]?.textContent;
    return made;
  };
  const grid = element(
    "table",
    { className: titles.length > 3 ? "wide" : "" },
    element(
      "thead",
      {},
      element("tr", {}, ...titles.map((title, i) => element("th", { ...aligned[i] }, title))),
    ),
    element("tbody", {}, ...shown.map(line)),
  );
  const cut =
    rows.length > MAX_ROWS ? [note(`The first ${MAX_ROWS} of ${count(rows.length)}.`)] : [];
  return element("div", { className: "scrolls" }, grid, ...cut);
}

/** @param {(Content | number)[]} column */
function kindOf(column) {
  if (column.some(isNumber)) {
    return "number";
  }
  return column.some((value) => typeof value === "string" && INSTANT.test(value)) ? "instant" : "";
}

/** @param {Content | number} value */
function isNumber(value) {
  return typeof value === "number" || (value instanceof Element && value.matches(".number"));
}

/**
 * Buttons that lead through a long list, a table's worth at a time.
 * @param {() => void} redraw
 * @param {string} [name] of its page in the address
 */
export function pager(redraw, name = "page") {
  let page = Math.max(1, Number.parseInt(inAddress().get(name) ?? "", 10) || 1);
  let shown = page;
  /** @param {number} wanted */
  const turnTo = (wanted) => {
    page = wanted;
    keepInAddress(name, page > 1 ? String(page) : "");
  };
  const [previous, next] = [-1, 1].map((step) => {
    const onclick = () => {
      turnTo(shown + step);
      redraw();
    };
    return element("button", { type: "button", onclick }, step < 0 ? "Previous" : "Next");
  });
  const place = element("span", {});
  const root = element("div", { className: "buttons pager", hidden: true }, previous, next, place);
  return {
    root,
    reset: () => turnTo(1),
    /**
     * @template Row
     * @param {Row[]} rows
     */
    cut(rows) {
      const last = Math.max(1, Math.ceil(rows.length / MAX_ROWS));
      shown = Math.min(page, last);
      const from = (shown - 1) * MAX_ROWS;
      const part = rows.slice(from, from + MAX_ROWS);
      root.hidden = last === 1;
      previous.disabled = shown === 1;
      next.disabled = shown === last;
      place.textContent = `${count(from + 1)} to ${count(from + part.length)} of ${count(rows.length)}`;
      return part;
    },
  };
}

export function inAddress() {
  return new URLSearchParams(location.hash.split("?")[1]);
}

/**
 * @param {string} name
 * @param {string} value
 */
function keepInAddress(name, value) {
  const others = [...inAddress()].filter(([field]) => field !== name);
  const kept = Object.fromEntries(value ? [...others, [name, value]] : others);
  history.replaceState(null, "", address(location.hash.slice(1).split("?")[0] || "nodes", kept));
}

/**
 * Keeps the field's value in the page's address, so that Back and a link bring it back.
 * @template {HTMLInputElement | HTMLSelectElement} Field
 * @param {string} name
 * @param {Field} field
 * @param {() => void} changed
 */
export function remembered(name, field, changed) {
  field.value = inAddress().get(name) ?? "";
  field.oninput = () => {
    changed();
    keepInAddress(name, field.value);
  };
  return field;
}

/**
 * Rows, a page at a time.
 * @template Row
 * @param {(rows: Row[]) => Node} draw
 * @param {string} name of the list in the address
 */
export function paged(draw, name) {
  /** @type {Row[]} */
  let all = [];
  const results = element("div", {});
  const redraw = () => patch(results, draw(pages.cut(all)));
  const pages = pager(redraw, `${name}_page`);
  return {
    root: element("div", {}, results, pages.root),
    reset: pages.reset,
    /** @param {Row[]} rows */
    show(rows) {
      all = rows;
      redraw();
    },
  };
}

/**
 * A search box above the rows that contain its text.
 * @template Row
 * @param {string} label
 * @param {(row: Row) => unknown[]} searched
 * @param {(rows: Row[]) => Node} draw
 * @param {string} [name] of its text in the address
 */
export function filtered(label, searched, draw, name = "filter") {
  /** @type {Row[]} */
  let all = [];
  const results = paged(draw, name);
  const redraw = () =>
    results.show(all.filter((row) => searched(row).join(" ").includes(box.value.trim())));
  const box = remembered(
    name,
    element("input", { type: "search", placeholder: label, ariaLabel: label }),
    () => {
      results.reset();
      redraw();
    },
  );
  return {
    root: element("div", {}, box, results.root),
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
