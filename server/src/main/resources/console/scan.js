/** Reads a whole paged list in the background, so that it can be searched and sorted. */
import { call } from "./api.js";
import { clock } from "./widgets.js";

const PAGE_SIZE = "1000";
const FIRST_WAIT_MS = 1_000;
/** A list is read again only after a pause of this many times what reading it took. */
const REST_FACTOR = 30;
/** A read may have been slow for a passing reason. */
const MOST_REST_MS_PER_ITEM = 1;

/** @typedef {{items: any[], state: "reading" | "whole" | "cut short", since: string}} Scanned */

/**
 * Gives a function that returns what is known so far. Reading ends when `root` leaves the page.
 * @param {Element} root
 * @param {string} path
 * @param {string} field
 * @param {number} mostItems
 * @param {Record<string, string>} [options] of the list
 * @returns {() => Promise<Scanned>}
 */
export function scan(root, path, field, mostItems, options = {}) {
  /** @type {Scanned} */
  let known = { items: [], state: "reading", since: clock() };
  /** @type {Promise<void> | null} */
  let reading = null;
  /** @type {unknown} */
  let failure = null;
  let items = known.items;
  let cursor = "";
  let since = "";
  let restsUntil = 0;

  /** After a failure it goes on from the page that failed. */
  async function readOn() {
    const began = performance.now();
    since = cursor ? since : clock();
    do {
      const query = new URLSearchParams({
        ...options,
        page_size: PAGE_SIZE,
        ...(cursor && { cursor }),
      });
      const page = await call(`${path}?${query}`);
      failure = null;
      items.push(...page[field]);
      cursor = page.next_cursor ?? "";
    } while (cursor && items.length < mostItems && root.isConnected);
    known = { items, state: cursor ? "cut short" : "whole", since };
    items = [];
    cursor = "";
    restsUntil =
      performance.now() +
      Math.min(
        REST_FACTOR * (performance.now() - began),
        MOST_REST_MS_PER_ITEM * known.items.length,
      );
  }

  return async () => {
    const begins = !reading && performance.now() >= restsUntil;
    if (begins) {
      reading = readOn()
        .catch((error) => {
          failure = error;
        })
        .finally(() => {
          reading = null;
        });
      await Promise.race([reading, new Promise((resume) => setTimeout(resume, FIRST_WAIT_MS))]);
    }
    if (!begins || reading) {
      // What is known must not pass for current once the node has stopped answering.
      await call(`${path}?page_size=1`);
    }
    if (failure) {
      throw failure;
    }
    return known;
  };
}
