/**
 * Keeps in the browser each grant whose answer nobody has seen. A new dialog makes a new key, so
 * entering such a grant again would make it twice.
 */

/** @typedef {{summary: string, path: string, body: {key: string}, sentAt: number}} Unanswered */

/** Keys are remembered for a day at least. */
const RESENDABLE_MS = 23 * 3_600_000;
const MOST_SEEN = 2_000;

export const KEY_PREFIX = "console-";

/** @param {string} path */
const prefixOf = (path) => `unanswered ${path} `;

/** @param {Unanswered} grant */
export function remember(grant) {
  localStorage.setItem(prefixOf(grant.path) + grant.body.key, JSON.stringify(grant));
}

/** @param {Unanswered} grant */
export function forget(grant) {
  localStorage.removeItem(prefixOf(grant.path) + grant.body.key);
}

/**
 * @param {string} path
 * @returns {Unanswered | undefined}
 */
export function unansweredAt(path) {
  const found = Object.entries(localStorage).find(([name]) => name.startsWith(prefixOf(path)));
  return found && JSON.parse(found[1]);
}

/** @param {Unanswered} grant */
export function mayResend(grant) {
  return Date.now() - grant.sentAt < RESENDABLE_MS;
}

/** @returns {string[]} */
const seenKeys = () => JSON.parse(localStorage.getItem("seen grants") ?? "[]");

/** @param {string[]} keys */
export function markSeen(keys) {
  localStorage.setItem("seen grants", JSON.stringify([...seenKeys(), ...keys].slice(-MOST_SEEN)));
}

/**
 * Another browser, or this one at another address, may have lost the answer to the same grant.
 * @param {{key: string, amount: number}} grant
 * @param {{key: string, amount: number}[]} made the limit's grants
 * @returns {string[]} the keys of the console's grants of that amount that were not seen here
 */
export function unseenTwins(grant, made) {
  const seen = new Set([grant.key, ...seenKeys()]);
  return made
    .filter(({ key, amount }) => amount === grant.amount && key.startsWith(KEY_PREFIX))
    .map(({ key }) => key)
    .filter((key) => !seen.has(key));
}
