/** A workspace's subjects, or one subject's members, by what they have taken of one limit. */
import { pathOf } from "../api.js";
import { patch } from "../patch.js";
import { scan } from "../scan.js";
import { address, count, element, heading, note, pager, table } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";
import { gauge, size, takenAfterRefunds } from "./usage.js";

/** @typedef {import("./usage.js").Usage} Usage */

const MOST = 200_000;
const UNNAMED =
  "Releases before 0.8.0 kept no member's name. Each gets its name with its next work or override.";

/**
 * @param {string} workspace
 * @param {string} subject whose members to rank, or empty for the subjects
 * @param {string} wanted the limit's name, or empty for the first
 */
export function ranking(workspace, subject, wanted) {
  const [level, title] = subject ? ["member", "Member"] : ["subject", "Subject"];
  /** @type {Record<string, string>} */
  const whose = subject ? { workspace, subject } : { workspace };
  const path = `${pathOf(workspace)}/subjects${subject && `/${encodeURIComponent(subject)}/members`}`;
  const above = element("div", {});
  const list = element("div", {});
  const pages = pager(draw);
  const root = element("div", { hidden: true }, above, list, pages.root);
  const readAll = scan(root, path, `${level}s`, MOST);
  /** @type {{name: string | null, usage: Usage, isOverride: boolean}[]} */
  let ranked = [];
  /** @type {unknown[]} */
  let rankedFrom = [];

  function draw() {
    const rows = table(pages.cut(ranked), {
      [title]: ({ name }) =>
        name === null
          ? element("i", {}, "name unknown")
          : element("a", { href: address("subject", { ...whose, [level]: name }) }, name),
      Taken: ({ usage }) => gauge(usage),
      Size: ({ usage, isOverride }) => size(usage, { isOverride }),
      Used: ({ usage }) => usage.in_window ?? usage.used ?? 0,
      Held: ({ usage }) => usage.held,
      Remaining: ({ usage }) => usage.remaining,
      Overage: ({ usage }) => usage.overage,
      Refunded: ({ usage }) => usage.refunded,
    });
    patch(list, rows);
  }

  /** @param {import("./limit-terms.js").Limit[]} all at least one must be of this level */
  async function refresh(all) {
    const limits = all.filter(({ per }) => per === level);
    const by = limits.find(({ name }) => name === wanted) ?? limits[0];
    const { items, state, since } = await readAll();
    const from = [items, items.length, by.name];
    if (from.some((part, i) => part !== rankedFrom[i])) {
      rankedFrom = from;
      ranked = items
        .map((item) => ({
          name: item[level],
          usage: item.usage.find((/** @type {Usage} */ row) => row.name === by.name),
          isOverride: Object.hasOwn(item.overrides ?? {}, by.name),
        }))
        .filter(({ usage }) => usage)
        .sort((a, b) => takenAfterRefunds(b.usage) - takenAfterRefunds(a.usage));
      draw();
    }
    const links = limits.map(({ name }) =>
      element(
        "a",
        {
          href: address("subject", { ...whose, limit: name }),
          ariaCurrent: name === by.name ? "true" : null,
        },
        name,
      ),
    );
    const gap = `${count(items.length)} ${level}s ${state === "reading" ? "have been read so far" : "were read"}. Larger ones may be among the rest.`;
    patch(
      above,
      heading(`${title}s, the largest first`),
      element("div", { className: "buttons" }, "By the limit", ...links),
      note(
        `It counts ${describeLimit(by)}. Without an override its size is ${count(by.limit)}. The order is by work and holds, less refunds. Read from ${since} on.`,
      ),
      ...(ranked.some(({ name }) => name === null) ? [note(UNNAMED)] : []),
      ...(state === "whole" ? [] : [element("p", { className: "warning" }, gap)]),
    );
  }

  /**
   * Null if the part of the list that has been read does not tell.
   * @param {string} member
   * @returns {Promise<import("../api.js").Amounts | null>}
   */
  async function overridesOf(member) {
    const { items, state } = await readAll();
    const isKnown = state === "whole" && items.every((item) => item.member !== null);
    return items.find((item) => item.member === member)?.overrides ?? (isKnown ? {} : null);
  }
  return { root, refresh, overridesOf };
}
