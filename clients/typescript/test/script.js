import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "tallyhall";

const AT = "2027-01-01T00:00:00Z";
export const ONE = { tokens: 1 };
export const ALLOWED = { status: "allowed", decided_at: AT, hold: "open", expires_at: AT };
export const COMMITTED = { status: "committed", amounts: ONE };
export const REPORTED = { status: "reported", amounts: ONE, hold: "open", expires_at: AT };
export const GONE = { status: "conflict", message: "no", hold: "released" };
export const BUSY = { status: "busy", message: "busy", retry_after_ms: 1 };
export const LOST = new TypeError("fetch failed", { cause: { code: "ECONNRESET" } });

export const refusal = (status) => ({ status, message: "no" });
/** To any call of a scope after its reserve. */
export const agree = ({ amounts, ttl_ms }) => {
  if (amounts === undefined) {
    return ttl_ms ? { status: "extended", expires_at: AT } : { status: "released" };
  }
  return { ...(ttl_ms ? REPORTED : COMMITTED), amounts };
};
export const withCode = (status, body) => (call) =>
  Response.json(echoing(call?.key ? { workspace: "w", ...call } : {}, body), { status });

/** The rows of a table that all clients share. */
export function table(name) {
  const lines = readFileSync(new URL(`../../conformance/${name}`, import.meta.url), "utf8");
  return lines.match(/^[^#\n].*/gm).map((line) => line.split(","));
}

export async function until(condition) {
  for (let tries = 0; !condition(); tries++) {
    assert.ok(tries < 3_000, "it did not happen");
    await sleep(10);
  }
}

export function bodyOf(call, status) {
  const { decided_at } = ALLOWED;
  // A pause beyond the timeout ends the call, so its answer can be seen.
  const undecided = { ...BUSY, retry_after_ms: 1e7 };
  const bodies = {
    allowed: call === "reserve" ? ALLOWED : { decided_at },
    denied: { decided_at, limit: "tokens" },
    committed: COMMITTED,
    moving: undecided,
    busy: undecided,
    unknown: undecided,
  };
  return { ...(bodies[status] ?? refusal(status)), status };
}

/** As a node answers, unless the body has an echo of its own. */
function echoing({ workspace, key }, body) {
  return body?.status && !body.workspace && !body.key ? { workspace, key, ...body } : body;
}

let scriptedClock;

/** On it each request takes 10 ms and nothing else takes any, however crowded the machine. */
function useScriptedClock() {
  scriptedClock ??= { ms: performance.now() };
  performance.now = () => scriptedClock.ms;
  return scriptedClock;
}

/** To be called after a test that gave `scripted` a timeout under a second. */
export function useRealClock() {
  scriptedClock = undefined;
  delete performance.now;
}

/**
 * A client that meets these outcomes in order, and the last one from then on. An outcome is an
 * error, a body, a response, or a function of the request's body.
 */
export const scripted = (...script) => scriptedWith({}, ...script);

export function scriptedWith(options, timeoutMs, ...outcomes) {
  const sent = [];
  const clock = timeoutMs < 1_000 ? useScriptedClock() : { ms: 0 };
  const fetch = async (url, { body, headers, redirect }) => {
    clock.ms += 10;
    const next = outcomes[Math.min(sent.length, outcomes.length - 1)];
    const request = { url, body: JSON.parse(body ?? "null"), redirect };
    const [key, ticket] = [headers.get("idempotency-key"), headers.get("tallyhall-ticket")];
    sent.push({ ...request, op: url.split("/").at(-1), key, ticket });
    const outcome = typeof next === "function" ? next(request.body) : next;
    if (outcome instanceof Error) {
      throw outcome;
    }
    const [, inPath] = url.match(/workspaces\/([^/?]+)/) ?? [];
    return outcome instanceof Response
      ? outcome
      : Response.json(echoing({ workspace: inPath, ...request.body }, outcome));
  };
  return {
    sent,
    clock,
    /** The totals of `tokens` in the final reports, or in the running ones. */
    reports: (isFinal) =>
      sent
        .filter(({ op, body }) => op === "report" && Boolean(body.final) === isFinal)
        .map(({ body }) => body.amounts.tokens),
    client: clientWithNodesFetch(
      ["http://a.invalid", "http://b.invalid"],
      timeoutMs,
      fetch,
      options,
    ),
  };
}

/** The client takes `fetch` for Node.js's own, which sends each request once. */
export function clientWithNodesFetch(urls, timeoutMs, fetch, options) {
  const real = globalThis.fetch;
  globalThis.fetch = fetch;
  try {
    return new Client(urls, { timeoutMs, fetch, ...options });
  } finally {
    globalThis.fetch = real;
  }
}

/** The JSON of a bill, up to its time. */
export const startOfLogged = (bill) => `${JSON.stringify(bill).slice(0, -1)},"firstSentAt":"2`;
