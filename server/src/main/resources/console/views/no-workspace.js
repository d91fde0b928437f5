import { withoutSpaces } from "../pasted.js";
import { address, element, note, verdict } from "../widgets.js";

/**
 * @param {string} view
 * @param {string} workspace
 * @returns {Node[]}
 */
export function noWorkspace(view, workspace) {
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
