import { call, pathOf } from "../api.js";
import { withoutSpaces } from "../pasted.js";
import { address, element, note, verdict } from "../widgets.js";

/**
 * Most calls do not tell a deleted workspace from one that never was.
 * @param {string} workspace
 */
export async function isDeleted(workspace) {
  const settings = await call(`${pathOf(workspace)}?include_deleted=true`, {
    tolerated: ["not_found", "forbidden"],
  });
  return Boolean(settings.deleted);
}

/**
 * @param {string} view
 * @param {string} workspace
 * @returns {Promise<Node[]>}
 */
export async function noWorkspace(view, workspace) {
  if (await isDeleted(workspace)) {
    const link = element("a", { href: address("workspace", { workspace }) }, "See what it used");
    return [verdict(`The workspace “${workspace}” is deleted.`), element("p", {}, link)];
  }
  const guess = withoutSpaces(workspace);
  return [
    verdict(`There is no workspace named “${workspace}”.`),
    guess && guess !== workspace
      ? element("a", { href: address(view, { workspace: guess }) }, `Try “${guess}”`)
      : note("Check its spelling and letter case. A workspace appears with its first limit."),
    element(
      "p",
      {},
      element(
        "a",
        { href: address("workspace", { search: guess }) },
        "Search for names that contain it",
      ),
    ),
  ];
}
