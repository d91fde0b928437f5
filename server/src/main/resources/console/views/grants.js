import { call, pathOf } from "../api.js";
import { takesGrants } from "./limit-terms.js";

/** @typedef {{name: string, key: string, amount: number, left: number, expires_at: string}} Grant */

/**
 * The grants that have something left, and the credit that expired unspent, each with its limit's name.
 * @param {string} workspace
 * @param {import("./limit-terms.js").Limit[]} limits
 * @returns {Promise<{grants: Grant[], expired: Grant[]}>}
 */
export async function grantsOf(workspace, limits) {
  const lists = await Promise.all(
    limits.filter(takesGrants).map(async ({ name }) => {
      const { grants = [], expired = [] } = await call(
        `${pathOf(workspace)}/limits/${name}/grants`,
        { tolerated: ["not_found"] },
      );
      const named = (/** @type {object} */ grant) => ({ ...grant, name });
      return { grants: grants.map(named), expired: expired.map(named) };
    }),
  );
  return { grants: lists.flatMap((it) => it.grants), expired: lists.flatMap((it) => it.expired) };
}
