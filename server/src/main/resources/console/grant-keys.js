/**
 * A grant's key follows from its day and amount, so that any console can find one whose answer
 * another has lost. The list of grants is not enough, since it leaves out those that are spent.
 */
import { call } from "./api.js";

const DAY_MS = 86_400_000;

export const KEY_PREFIX = "console-";

/**
 * @param {string} path where a limit takes grants
 * @param {number} amount
 * @returns {Promise<{made: string[], next: string}>} the keys of consoles' grants of that amount
 *   that are recent or unspent, and the key for one more
 */
export async function keysFor(path, amount) {
  const now = Date.now();
  /** @type {[{grants?: {key: string, amount: number}[]}, string[], string[]]} */
  const [{ grants = [] }, yesterdays, todays] = await Promise.all([
    call(path, { tolerated: ["not_found"] }),
    madeOnDayOf(now - DAY_MS, path, amount),
    madeOnDayOf(now, path, amount),
  ]);
  const unspent = grants
    .filter((grant) => grant.amount === amount && grant.key.startsWith(KEY_PREFIX))
    .map(({ key }) => key);
  return {
    made: [...new Set([...unspent, ...yesterdays, ...todays])],
    next: keyOf(now, amount, todays.length),
  };
}

/**
 * @param {number} atMs
 * @param {number} amount
 * @param {number} earlier how many such grants that day has had
 */
function keyOf(atMs, amount, earlier) {
  return `${KEY_PREFIX}${new Date(atMs).toISOString().slice(0, 10)}-${amount}-${earlier + 1}`;
}

/**
 * @param {number} atMs
 * @param {string} path
 * @param {number} amount
 */
async function madeOnDayOf(atMs, path, amount) {
  const [workspacePath, limit] = path.split(/\/limits\/([^/]+)\/grants$/);
  /** @type {string[]} */
  const keys = [];
  for (;;) {
    const key = keyOf(atMs, amount, keys.length);
    /** @type {{grants?: {name: string}[]}} */
    const found = await call(`${workspacePath}/grants?key=${key}`, { tolerated: ["not_found"] });
    if (!found.grants?.some(({ name }) => name === limit)) {
      return keys;
    }
    keys.push(key);
  }
}
