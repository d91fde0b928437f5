import { patch } from "../patch.js";
import { scan } from "../scan.js";
import { address, count, element, note, pager, remembered, table } from "../widgets.js";

const MOST_NAMES = 1_000_000;
const BY_NAME = new Intl.Collator("en", { numeric: true }).compare;

/** @returns {import("../widgets.js").View} */
export function workspaceList() {
  const label = "Search by part of a name";
  const box = remembered(
    "search",
    element("input", { type: "search", placeholder: label, ariaLabel: label }),
    () => {
      pages.reset();
      draw();
    },
  );
  const pages = pager(draw);
  const results = element("div", {}, note("Loading…"));
  const exact = element("button", { type: "submit" }, "Open this name");
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = address("workspace", { workspace: box.value });
  };
  const root = element(
    "section",
    {},
    element("form", { onsubmit }, box, exact),
    results,
    pages.root,
  );
  const read = scan(root, "workspaces", "workspaces", MOST_NAMES, { include_deleted: "true" });
  /** @type {import("../scan.js").Scanned | null} */
  let known = null;
  /** @type {string[]} */
  let sorted = [];

  function draw() {
    const part = box.value.trim().toLowerCase();
    const matches = part ? sorted.filter((name) => name.toLowerCase().includes(part)) : sorted;
    const list = table(pages.cut(matches), {
      Workspace: (workspace) =>
        element("a", { href: address("workspace", { workspace }) }, workspace),
    });
    const gap =
      known?.state === "cut short"
        ? `Only ${count(sorted.length)} names were read. There are more.`
        : `${count(sorted.length)} names have been read so far…`;
    patch(
      results,
      known?.state === "whole"
        ? note(`Read from ${known.since} on. Deleted workspaces are listed too.`)
        : element("p", { className: "warning" }, gap),
      list,
    );
  }

  async function refresh() {
    const now = await read().catch((error) => {
      if (!known) {
        patch(results, note("The list could not be read."));
      }
      throw error;
    });
    if (now !== known || now.items.length !== sorted.length) {
      known = now;
      sorted = now.items.toSorted(BY_NAME);
      draw();
    }
  }
  return { root, refresh };
}
