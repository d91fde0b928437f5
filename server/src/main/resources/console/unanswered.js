/**
 * Keeps in the browser each grant whose answer nobody has seen. A new dialog takes a new key, so
 * entering such a grant again would make it twice.
 */

/** @typedef {{summary: string, path: string, body: {key: string}, sentAt: number}} Unanswered */

/** Keys are remembered for a day at least. */
const RESENDABLE_MS = 23 * 3_600_000;
const MOST_SEEN = 2_000;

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
const seenGrants = () => JSON.parse(localStorage.getItem("seen grants") ?? "[]");

/**
 * @param {string} path
 * @param {string[]} keys
 */
export function markSeen(path, keys) {
  const all = [...seenGrants(), ...keys.map((key) => `${path} ${key}`)];
  localStorage.setItem("seen grants", JSON.stringify(all.slice(-MOST_SEEN)));
}

/**
 * Another browser, or this one at another address, may have lost the answers to these grants.
 * @param {string} path
 * @param {string[]} keys
 */
export function unseen(path, keys) {
  const seen = new Set(seenGrants());
  return keys.filter((key) => !seen.has(`${path} ${key}`));
}
