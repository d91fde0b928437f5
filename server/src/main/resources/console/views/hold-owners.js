/** The list of holds does not say whose they are, so those on the page are looked up, each once. */
import { call } from "../api.js";
import { address, element } from "../widgets.js";

/** @typedef {{key: string, decided_at: string}} Hold */

/** @param {string} workspace */
export function holdOwners(workspace) {
  /** @type {Map<string, {subject?: string, member?: string}>} */
  let known = new Map();
  /** @param {Hold} hold */
  const idOf = (hold) => `${hold.decided_at} ${hold.key}`;
  return {
    /**
     * Forgets all other holds. One that cannot be looked up now is asked for again next time.
     * @param {Hold[]} holds
     */
    async learn(holds) {
      const missing = holds.filter((hold) => !known.has(idOf(hold)));
      const requests = missing.map(({ key }) => ({ op: "lookup", workspace, key }));
      const { answers = [] } =
        missing.length > 0 ? await call("batch", { body: { requests } }).catch(() => ({})) : {};
      const wanted = new Set(holds.map(idOf));
      known = new Map([...known].filter(([id]) => wanted.has(id)));
      for (const [i, answer] of answers.entries()) {
        if (answer.status === "found") {
          known.set(idOf(missing[i]), answer);
        }
      }
    },
    /** @param {Hold} hold */
    isOwned: (hold) => Boolean(known.get(idOf(hold))?.subject),
    /** @param {Hold} hold */
    cell(hold) {
      const owner = known.get(idOf(hold));
      if (!owner?.subject) {
        return owner ? "–" : "…";
      }
      const { subject, member } = owner;
      const link = element("a", { href: address("subject", { workspace, subject }) }, subject);
      return element("span", {}, link, ...(member ? [element("small", {}, member)] : []));
    },
  };
}
