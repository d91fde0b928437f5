import { call, pathOf } from "../api.js";
import { takesGrants } from "./limit-terms.js";

/**
 * The grants that have something left, each with its limit's name.
 * @param {string} workspace
 * @param {import("./limit-terms.js").Limit[]} limits
 * @returns {Promise<{name: string, key: string, amount: number, left: number, expires_at: string}[]>}
 */
export async function grantsOf(workspace, limits) {
  const lists = await Promise.all(
    limits.filter(takesGrants).map(async ({ name }) => {
      const { grants = [] } = await call(`${pathOf(workspace)}/limits/${name}/grants`, {
        tolerated: ["not_found"],
      });
      return grants.map((/** @type {object} */ grant) => ({ ...grant, name }));
    }),
  );
  return lists.flat();
}
