import { call, pathOf } from "../api.js";
import { withoutSpaces } from "../pasted.js";
import { patch } from "../patch.js";
import { address, addressForm, element, heading, note } from "../widgets.js";
import { warnings } from "./customer.js";
import { itemisedRanking } from "./itemised-ranking.js";
import { noWorkspace } from "./no-workspace.js";
import { ranking } from "./ranking.js";
import { pastUsageTable, taken, usageTable } from "./usage.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {import("./usage.js").Usage} Usage */

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const subjectView = (parameters) => {
  const [workspace, subject, member, limit] = ["workspace", "subject", "member", "limit"].map(
    (name) => parameters.get(name) ?? "",
  );
  const result = element("div", {}, note("Give a workspace, and perhaps a subject and a member."));
  const level = subject ? "member" : "subject";
  const byLimit = ranking(workspace, subject, limit);
  const byLineItems = itemisedRanking(workspace, subject);
  const subjectPath = `${pathOf(workspace)}/subjects/${encodeURIComponent(subject)}`;

  /**
   * Null while they cannot be told, as during an upgrade. The usage is worth showing all the same.
   * @returns {Promise<import("../api.js").Amounts | null>}
   */
  function overrides() {
    const read = member
      ? byLimit.overridesOf(member)
      : call(`${subjectPath}/members?page_size=1`).then((page) => page.subject_overrides);
    return read.catch(() => null);
  }

  /** @param {Limit[]} limits */
  async function usage(limits) {
    const path = `${subjectPath}${member && `/members/${encodeURIComponent(member)}`}/usage`;
    const [{ usage: rows }, own] = await Promise.all([call(path), overrides()]);
    if (rows.length === 0) {
      return [note(`The workspace has no limit for each ${member ? "member" : "subject"}.`)];
    }
    const last = await lastPeriods(path, rows);
    return [
      heading(`Usage of “${member || subject}”`),
      usageTable(rows, limits, { overrides: own ?? {} }),
      ...(own ? [] : [note("Whether a size is an override could not be read.")]),
      ...(last.length > 0 ? [heading("The period before"), pastUsageTable(last)] : []),
    ];
  }

  async function refresh() {
    if (!workspace) {
      return;
    }
    const [{ limits }, settings] = await Promise.all(
      ["/limits", ""].map((part) => call(pathOf(workspace) + part, { tolerated: ["not_found"] })),
    );
    const isLimited = limits?.some((/** @type {Limit} */ it) => it.per === level);
    byLimit.root.hidden = !isLimited || Boolean(member);
    byLineItems.root.hidden = !limits || isLimited || !settings.itemise || Boolean(member);
    if (!limits) {
      patch(result, ...(await noWorkspace("subject", workspace)));
      return;
    }
    const unranked =
      "The workspace has no limit for each subject. To see its largest subjects, give it or its plan “itemise”.";
    patch(
      result,
      ...links(workspace, subject, member),
      ...warnings(settings),
      ...(subject ? [...spaceWarning(workspace, subject, member), ...(await usage(limits))] : []),
      ...(subject || isLimited || settings.itemise ? [] : [note(unranked)]),
    );
    if (!byLimit.root.hidden) {
      await byLimit.refresh(limits);
    } else if (!byLineItems.root.hidden) {
      await byLineItems.refresh();
    }
  }
  const form = addressForm("subject", parameters, ["workspace", "subject", "member"]);
  return { root: element("section", {}, form, result, byLimit.root, byLineItems.root), refresh };
};

/**
 * @param {string} workspace
 * @param {string} subject
 * @param {string} member
 */
function links(workspace, subject, member) {
  const above = [
    ["Its workspace", address("workspace", { workspace })],
    ...(subject ? [["All subjects", address("subject", { workspace })]] : []),
    ...(member ? [["Its subject", address("subject", { workspace, subject })]] : []),
  ];
  const each = above.map(([text, href]) => element("a", { href }, text));
  return [element("div", { className: "buttons" }, ...each)];
}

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
 * Of each limit that had work then. Nodes keep no earlier period of a subject or member.
 * @param {string} path
 * @param {Usage[]} current
 * @returns {Promise<Usage[]>}
 */
async function lastPeriods(path, current) {
  const periodic = current.filter((row) => row.period_end && row.in_window === undefined);
  const reads = [...new Set(periodic.map((row) => row.period_start))].map(async (start) => {
    const at = new Date(Date.parse(start ?? "") - 1).toISOString();
    const { usage = [] } = await call(`${path}?at=${at}`, { tolerated: ["invalid"] });
    return usage.filter((/** @type {Usage} */ row) => row.period_end === start);
  });
  return (await Promise.all(reads)).flat().filter((row) => taken(row) > 0 || row.refunded > 0);
}
