/** Ranks the subjects or members that no limit counts, by summing the workspace's line items. */
import { amountsOfFeed } from "../feed.js";
import { patch } from "../patch.js";
import {
  address,
  count,
  element,
  heading,
  inAddress,
  instant,
  note,
  pager,
  remembered,
  table,
} from "../widgets.js";

/**
 * @param {string} workspace
 * @param {string} subject whose members to rank, or empty for the subjects
 */
export function itemisedRanking(workspace, subject) {
  const [level, title] = subject ? ["member", "Member"] : ["subject", "Subject"];
  /** @type {Record<string, string>} */
  const whose = subject ? { workspace, subject } : { workspace };
  const feed = amountsOfFeed(workspace, (row) =>
    subject && row.subject !== subject ? undefined : (row[level] ?? ""),
  );
  const above = element("div", {});
  const meter = remembered("meter", element("select", { ariaLabel: "Meter" }), draw);
  const list = element("div", {});
  const pages = pager(draw);
  const choice = element("div", { className: "buttons choice" }, meter);
  const root = element("div", { hidden: true }, above, choice, list, pages.root);

  function draw() {
    const ranked = [...(feed.sums.get(meter.value) ?? [])].sort(([, a], [, b]) =>
      Number(b.billed - b.refunded - (a.billed - a.refunded)),
    );
    /** @param {bigint} amount */
    const figure = (amount) => element("span", { className: "number" }, count(amount));
    const rows = table(pages.cut(ranked), {
      [title]: ([name]) =>
        name
          ? element("a", { href: address("subject", { ...whose, [level]: name }) }, name)
          : element("i", {}, `no ${level}`),
      Billed: ([, sum]) => figure(sum.billed),
      Refunded: ([, sum]) => figure(sum.refunded),
    });
    patch(list, rows);
  }

  async function refresh() {
    const { rows, isWhole, since } = await feed.readOn();
    const gap = `Only ${count(rows)} line items have been read. Larger ${level}s may be among the rest.`;
    patch(
      above,
      heading(`${title}s by their line items, the largest first`),
      note(
        `No limit counts each ${level}, so these are not a period's figures. They sum the line items that the cluster still keeps${since ? `, of which the earliest is from ${instant(since)}` : ""}. The order is by work less refunds.`,
      ),
      ...(isWhole ? [] : [element("p", { className: "warning" }, gap)]),
    );
    const meters = [...feed.sums.keys()];
    patch(meter, ...meters.map((name) => element("option", { value: name }, `By ${name}`)));
    const wanted = inAddress().get("meter");
    if (wanted && meters.includes(wanted)) {
      meter.value = wanted;
    }
    choice.hidden = meters.length === 0;
    draw();
  }
  return { root, refresh };
}
