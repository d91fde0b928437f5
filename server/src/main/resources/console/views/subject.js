import { call, pathOf } from "../api.js";
import { withoutSpaces } from "../pasted.js";
import { patch } from "../patch.js";
import { scan } from "../scan.js";
import { address, addressForm, count, element, heading, note, pager, table } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";
import { noWorkspace } from "./no-workspace.js";
import { gauge, size, takenAfterRefunds, usageTable } from "./usage.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {import("./usage.js").Usage} Usage */

const MOST_SUBJECTS = 200_000;

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const subjectView = (parameters) => {
  const [workspace, subject, member, limit] = ["workspace", "subject", "member", "limit"].map(
    (name) => parameters.get(name) ?? "",
  );
  const result = element("div", {}, note("Give a workspace, and perhaps a subject and a member."));
  const largest = largestSubjects(workspace, limit);
  async function refresh() {
    if (!workspace) {
      return;
    }
    const { limits } = await call(`${pathOf(workspace)}/limits`, { tolerated: ["not_found"] });
    largest.root.hidden = !limits || Boolean(subject);
    if (!limits) {
      patch(result, ...(await noWorkspace("subject", workspace)));
    } else if (subject) {
      patch(
        result,
        ...spaceWarning(workspace, subject, member),
        ...(await usageOf(workspace, limits, subject, member)),
      );
    } else {
      patch(result, ...(await largest.read(limits)));
    }
  }
  const form = addressForm("subject", parameters, ["workspace", "subject", "member"]);
  return { root: element("section", {}, form, result, largest.root), refresh };
};

/**
 * Any name has a budget, so a stray space shows one that nobody has used.
 * @param {string} workspace
 * @param {string} subject
 * @param {string} member
 */
function spaceWarning(workspace, subject, member) {
  const guess = { workspace, subject: withoutSpaces(subject), member: withoutSpaces(member) };
  const link = element("a", { href: address("subject", guess) }, "Try it without");
  return guess.subject === subject && guess.member === member
    ? []
    : [element("p", { className: "warning" }, "This name has a space at one end. ", link)];
}

/**
 * @param {string} workspace
 * @param {Limit[]} limits
 * @param {string} subject
 */
async function usageOf(workspace, limits, subject, member = "") {
  const below = member && `/members/${encodeURIComponent(member)}`;
  const { usage } = await call(
    `${pathOf(workspace)}/subjects/${encodeURIComponent(subject)}${below}/usage`,
  );
  return usage.length > 0
    ? [heading(`Usage of “${member || subject}”`), usageTable(usage, limits)]
    : [note(`The workspace has no limit for each ${member ? "member" : "subject"}.`)];
}

/**
 * The ranking by one limit. Reading fills it, and gives what stands above it.
 * @param {string} workspace
 * @param {string} wanted the limit's name, or empty for the first
 */
function largestSubjects(workspace, wanted) {
  const list = element("div", {});
  const pages = pager(draw);
  const root = element("div", { hidden: true }, list, pages.root);
  const readAll = scan(root, `${pathOf(workspace)}/subjects`, "subjects", MOST_SUBJECTS);
  /** @type {{subject: string, usage: Usage}[]} */
  let ranked = [];
  /** @type {unknown[]} */
  let rankedFrom = [];

  function draw() {
    const rows = table(pages.cut(ranked), {
      Subject: ({ subject }) =>
        element("a", { href: address("subject", { workspace, subject }) }, subject),
      Taken: ({ usage }) => gauge(usage),
      Size: ({ usage }) => size(usage, false),
      Used: ({ usage }) => usage.in_window ?? usage.used ?? 0,
      Held: ({ usage }) => usage.held,
      Remaining: ({ usage }) => usage.remaining,
      Overage: ({ usage }) => usage.overage,
      Refunded: ({ usage }) => usage.refunded,
    });
    patch(list, rows);
  }

  /** @param {Limit[]} all */
  async function read(all) {
    const limits = all.filter(({ per }) => per === "subject");
    const by = limits.find(({ name }) => name === wanted) ?? limits[0];
    if (!by) {
      root.hidden = true;
      return [note("The workspace has no limit for each subject.")];
    }
    const { items, state, since } = await readAll();
    const from = [items, items.length, by.name];
    if (from.some((part, i) => part !== rankedFrom[i])) {
      rankedFrom = from;
      ranked = items
        .map(({ subject, usage }) => ({
          subject,
          usage: usage.find((/** @type {Usage} */ row) => row.name === by.name),
        }))
        .filter(({ usage }) => usage)
        .sort((a, b) => takenAfterRefunds(b.usage) - takenAfterRefunds(a.usage));
      draw();
    }
    const links = limits.map(({ name }) =>
      element(
        "a",
        {
          href: address("subject", { workspace, limit: name }),
          ariaCurrent: name === by.name ? "true" : null,
        },
        name,
      ),
    );
    const gap = `${count(items.length)} subjects ${state === "reading" ? "have been read so far" : "were read"}. Larger ones may be among the rest.`;
    return [
      heading("Subjects, the largest first"),
      element("div", { className: "buttons" }, "By the limit", ...links),
      note(
        `It counts ${describeLimit(by)}. The order is by work and holds, less refunds. Read from ${since} on.`,
      ),
      ...(state === "whole" ? [] : [element("p", { className: "warning" }, gap)]),
    ];
  }
  return { root, read };
}
