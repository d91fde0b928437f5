/** Calls to the node that served this page. The token lives only as long as the tab. */
import { clickEnded } from "./patch.js";

/** @typedef {Record<string, number>} Amounts */
/** @typedef {{name: string, state: string, zone: string, host: string, replicas: number, leaders: number, requests_per_s: number}} NodeInfo */
/** @typedef {{id: number, leader: string | null, replicas: string[], learners: string[], first: string, last: string, requests_per_s: number, bytes: number, pinned: boolean}} RangeInfo */

/** The server's message for these speaks of charging, which misleads about a read. */
const UNDECIDED = ["busy", "moving", "unknown"];
/** Each status of the API, by the first digit of its HTTP code. */
const STATUSES = new Map([
  [
    2,
    "ok allowed committed released extended found granted reported refunded taken_back".split(" "),
  ],
  [
    4,
    "denied voided expired conflict mismatch no_limit not_found too_old invalid unauthorized forbidden".split(
      " ",
    ),
  ],
  [5, UNDECIDED],
]);
const REFUSALS = new Map([
  ["unauthorized", "Paste a valid token into the field at the top. The cluster says"],
  ["forbidden", "This token is not allowed to do that"],
  ["invalid", "Something that was entered is invalid"],
  ["not_found", "That was not found"],
  ["no_limit", "The workspace has no such limit"],
  ["too_old", "That is older than the cluster remembers"],
]);
const MAX_HOLD_PAGES = 10;

/** The call had no answer, or none that decides it. */
export class Undecided extends Error {}

/** @param {string} workspace */
export function pathOf(workspace) {
  return `workspaces/${encodeURIComponent(workspace)}`;
}

/** @param {string} token */
export function useToken(token) {
  sessionStorage.setItem("token", token);
}

/**
 * nginx decodes a path's slashes, and then lets no ".." climb above the root.
 * @param {string} path
 */
function safeForProxies(path) {
  /** @type {string[]} */
  const moved = [];
  const safe = path.replace(/(workspace|subject|member)s\/([^/?]+)/g, (whole, field, name) =>
    name.split("%2F").includes("..") && moved.push(`${field}=${name}`) ? `${field}s/-` : whole,
  );
  return moved.length > 0 ? `${safe}${safe.includes("?") ? "&" : "?"}${moved.join("&")}` : path;
}

/**
 * Throws with the server's message unless the call succeeds, or has a `tolerated` status.
 * @param {string} path below `/v1/`, unless it begins with a slash
 * @param {{body?: object, method?: string, headers?: Record<string, string>, tolerated?: string[]}} [options]
 * @returns {Promise<any>}
 */
export async function call(path, { body, method, headers, tolerated = [] } = {}) {
  const token = sessionStorage.getItem("token");
  if (token && /[^!-~]/.test(token)) {
    throw new Error("That is not a token: a token has only ASCII letters, digits and signs.");
  }
  const answer = await fetch(path.startsWith("/") ? path : `/v1/${safeForProxies(path)}`, {
    method: method ?? (body ? "POST" : "GET"),
    headers: {
      "content-type": "application/json",
      ...headers,
      ...(token ? { authorization: `Bearer ${token}` } : {}),
    },
    body: body && JSON.stringify(body),
    redirect: "error",
    signal: AbortSignal.timeout(15_000),
  })
    .then(nodesAnswer)
    .catch(() => Promise.reject(new Undecided("This node is not answering.")));
  await clickEnded();
  if (!answer.ok && !tolerated.includes(answer.status)) {
    throw UNDECIDED.includes(answer.status)
      ? new Undecided(
          "The cluster cannot answer now. The Nodes view shows whether part of it is down.",
        )
      : new Error(inWords(answer));
  }
  return answer;
}

/**
 * A proxy's own reply says nothing of what the node did, even if it is JSON.
 * @param {Response} response
 */
async function nodesAnswer(response) {
  const body = await response.json();
  if (!STATUSES.get(Math.floor(response.status / 100))?.includes(body.status)) {
    throw new Error("not an answer");
  }
  return { ...body, ok: response.ok };
}

/** @param {{status: string, message: string}} refusal */
function inWords({ status, message }) {
  const advice = String(message).includes("only in its own workspace")
    ? " Go to Workspace, and open your workspace by its name."
    : "";
  return `${REFUSALS.get(status) ?? "The cluster refused this"}: ${message}.${advice}`;
}

/**
 * Follows a paged list for at most `mostPages`. Null if the token may not read it.
 * @param {string} path
 * @param {string} field
 * @param {number} mostPages
 * @param {Record<string, string>} [query]
 * @returns {Promise<{items: any[], more: boolean} | null>}
 */
export async function pages(path, field, mostPages, query = {}) {
  const items = [];
  let cursor = "";
  let read = 0;
  do {
    const search = String(new URLSearchParams(cursor ? { ...query, cursor } : query));
    const page = await call(search ? `${path}?${search}` : path, { tolerated: ["forbidden"] });
    if (!page.ok) {
      return null;
    }
    items.push(...page[field]);
    cursor = page.next_cursor;
  } while (cursor && ++read < mostPages);
  return { items, more: Boolean(cursor) };
}

/**
 * True unless the node says that the token may not.
 * @param {string} workspace
 */
export function mayChange(workspace) {
  return call(`/console/access?${new URLSearchParams({ workspace })}`).then(
    (access) => Boolean(access.may_change),
    () => true,
  );
}

/** @param {string} workspace */
export function openHolds(workspace) {
  return pages(`${pathOf(workspace)}/holds`, "holds", MAX_HOLD_PAGES, { page_size: "1000" });
}
