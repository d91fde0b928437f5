import { call } from "../api.js";
import { patch } from "../patch.js";
import { address, addressForm, element, heading, note, table } from "../widgets.js";
import { noWorkspace } from "./no-workspace.js";
import { usageTable } from "./workspace.js";

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const subjectView = (parameters) => {
  const [workspace, subject, member, cursor] = ["workspace", "subject", "member", "cursor"].map(
    (name) => parameters.get(name) ?? "",
  );
  const result = element("div", {}, note("Give a workspace, and perhaps a subject and a member."));
  async function refresh() {
    if (workspace) {
      const shown = subject ? usageOf(workspace, subject, member) : listOf(workspace, cursor);
      patch(result, ...(await shown));
    }
  }
  const form = addressForm("subject", parameters, ["workspace", "subject", "member"]);
  return { root: element("section", {}, form, result), refresh };
};

/**
 * @param {string} workspace
 * @param {string} path
 */
function read(workspace, path) {
  return call(`workspaces/${encodeURIComponent(workspace)}/subjects${path}`, {
    tolerated: ["not_found"],
  });
}

/**
 * @param {string} workspace
 * @param {string} subject
 */
async function usageOf(workspace, subject, member = "") {
  const below = member && `/members/${encodeURIComponent(member)}`;
  const { usage } = await read(workspace, `/${encodeURIComponent(subject)}${below}/usage`);
  if (!usage) {
    return noWorkspace("subject", workspace);
  }
  return usage.length > 0
    ? [heading(`Usage of “${member || subject}”`), usageTable(usage)]
    : [note(`The workspace has no limit for each ${member ? "member" : "subject"}.`)];
}

/** @param {string} workspace */
async function listOf(workspace, cursor = "") {
  const page = await read(workspace, cursor && `?${new URLSearchParams({ cursor })}`);
  if (!page.subjects) {
    return noWorkspace("subject", workspace);
  }
  /** @type {any[]} */
  const rows = page.subjects.flatMap((/** @type {{subject: string, usage: object[]}} */ each) =>
    each.usage.map((limit) => ({ ...limit, subject: each.subject })),
  );
  const list = table(rows, {
    Subject: ({ subject }) =>
      element("a", { href: address("subject", { workspace, subject }) }, subject),
    Limit: (row) => row.name,
    Size: (row) => row.limit,
    Used: (row) => row.in_window ?? row.used,
    Held: (row) => row.held,
    Remaining: (row) => row.remaining,
  });
  const next = address("subject", { workspace, cursor: page.next_cursor });
  return [
    heading("Subjects with recent usage or an override"),
    list,
    ...(page.next_cursor ? [element("a", { href: next }, "Next page")] : []),
  ];
}
