import type { ClientOptions } from "./options.js";
import { type AnyAnswer, isUndecided, readFailure, readReply, undecided } from "./replies.js";
import { type Call, isRead, pathOf } from "./request.js";
import { Semaphore } from "./semaphore.js";

const OPTIONS = ["token", "timeoutMs", "fetch"];

/** `fetch` opens a connection for every request under way, without limit. */
const CONNECTIONS = 128;
const ATTEMPT_MS = 2_000;
const FINISH_MS = 2_000;
const FIRST_PAUSE_MS = 10;
const MAX_PAUSE_MS = 500;
/** A shorter attempt would probably time out, and end `unknown` instead of `busy`. */
const MIN_ATTEMPT_MS = 50;

/** These apply to one attempt only. An earlier attempt may still take effect. */
const REFUSALS = new Set([
  "no_limit",
  "not_found",
  "too_old",
  "mismatch",
  "invalid",
  "unauthorized",
  "forbidden",
]);

/** Repeats a call until it is answered. Stays with one node until it fails, then tries the next. */
export class Resender {
  readonly #urls: string[];
  readonly #headers = new Headers({ "content-type": "application/json" });
  readonly #timeoutMs: number;
  readonly #fetch: typeof fetch;
  readonly #slots = new Semaphore(CONNECTIONS);
  #node: number;

  constructor(urls: string | readonly string[], options: ClientOptions) {
    const unknown = Object.keys(options).find((name) => !OPTIONS.includes(name));
    if (unknown !== undefined) {
      throw new TypeError(
        `${unknown} is not an option of a client, which takes ${OPTIONS.join(", ")}`,
      );
    }
    this.#urls = [urls].flat().map((url) => url.replace(/\/$/, ""));
    if (this.#urls.length === 0 || !this.#urls.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError(`give one or more URLs such as http://127.0.0.1:7400, not "${urls}"`);
    }
    this.#timeoutMs = options.timeoutMs ?? 10_000;
    if (typeof this.#timeoutMs !== "number" || !(this.#timeoutMs > 0)) {
      throw new RangeError("timeoutMs must be a positive number");
    }
    if (options.token !== undefined) {
      this.#headers.set("authorization", `Bearer ${options.token.trim()}`);
    }
    this.#fetch = options.fetch ?? fetch;
    this.#node = Math.floor(Math.random() * this.#urls.length);
  }

  async send(call: Call): Promise<AnyAnswer> {
    let answer = await this.#resend(call, this.#timeoutMs, false);
    if (answer.status === "unknown" && (call.op === "charge" || call.op === "reserve")) {
      const finish = { ...call, body: { ...call.body, finish_only: true } };
      answer = await this.#resend(finish, Math.min(this.#timeoutMs, FINISH_MS), true);
    }
    return answer;
  }

  async #resend(call: Call, timeoutMs: number, startsInDoubt: boolean): Promise<AnyAnswer> {
    const deadline = performance.now() + timeoutMs;
    const headers = new Headers(this.#headers);
    if (call.method === "PUT" || call.method === "DELETE") {
      // So that a late copy of a change of limit cannot undo a later change.
      headers.set("idempotency-key", crypto.randomUUID());
    }
    const request = { method: call.method, headers, body: JSON.stringify(call.body) };
    let inDoubt = startsInDoubt;
    for (let backoffMs = FIRST_PAUSE_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_PAUSE_MS)) {
      let node = this.#node;
      const attempt = () => {
        node = this.#node;
        return this.#attempt(`${this.#urls[node]}`, call, request, deadline - performance.now());
      };
      const answer =
        (await this.#slots.run(attempt, deadline - performance.now())) ??
        undecided("busy", "every connection is in use");
      if (!isUndecided(answer)) {
        return inDoubt && !resolvesDoubt(answer, call) ? stillInDoubt(answer) : answer;
      }
      inDoubt ||= answer.status === "unknown";
      this.#node = (node + 1) % this.#urls.length;
      const pauseMs = Math.max(answer.retry_after_ms, (backoffMs * (1 + Math.random())) / 2);
      const leftMs = deadline - performance.now() - pauseMs;
      if (leftMs < MIN_ATTEMPT_MS) {
        return inDoubt && answer.status !== "unknown" ? stillInDoubt(answer) : answer;
      }
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
  }

  async #attempt(
    url: string,
    call: Call,
    request: RequestInit,
    leftMs: number,
  ): Promise<AnyAnswer> {
    const send = this.#fetch;
    try {
      const response = await send(url + pathOf(call), {
        ...request,
        // A redirect is never followed. Edge runtimes throw on "error" before they send.
        redirect: "manual",
        signal: AbortSignal.timeout(
          Math.ceil(Math.min(Math.max(leftMs, MIN_ATTEMPT_MS), ATTEMPT_MS)),
        ),
      });
      return readReply(response.status, await response.text(), url, call);
    } catch (error) {
      return readFailure(error, url);
    }
  }
}

/** True if the answer comes from the key's record, which also governs a late attempt. */
function resolvesDoubt(answer: AnyAnswer, call: Call): boolean {
  return answer.status === "conflict"
    ? call.segments === undefined
    : isRead(call) || !REFUSALS.has(answer.status);
}

function stillInDoubt({ status, message }: AnyAnswer): AnyAnswer {
  const earlier = "the outcome is unknown: an earlier attempt may still take effect";
  const later = `though a later one was refused (${status}: ${message})`;
  return undecided("unknown", `${earlier}, ${later}; resend the same key`);
}
