import type { Answer, Undecided } from "./answers.js";
import { Turns } from "./turns.js";

export interface ClientOptions {
  /** A bearer token. */
  token?: string;
  /**
   * How long a call is resent; 10,000 unless given. A charge or reservation still in doubt is
   * then resent finish-only for up to 2,000 more.
   */
  timeoutMs?: number;
  /** Replaces the global `fetch`, for example to trust a private authority. */
  fetch?: typeof fetch;
}

export interface Call {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  body?: object;
}

type AnyAnswer = Answer<{ status: "other" }>;

/** `fetch` opens a connection for every request under way, without limit. */
const CONNECTIONS = 128;
const ATTEMPT_MS = 2_000;
const FINISH_MS = 2_000;
const FIRST_PAUSE_MS = 10;
const MAX_PAUSE_MS = 500;
/** An attempt with next to no time would only turn a refusal into doubt. */
const MIN_ATTEMPT_MS = 50;

/** Failures to connect. Any other failure may have come after the request arrived. */
const NEVER_SENT = new Set([
  "ECONNREFUSED",
  "ENOTFOUND",
  "EAI_AGAIN",
  "UND_ERR_CONNECT_TIMEOUT",
  "SELF_SIGNED_CERT_IN_CHAIN",
  "UNABLE_TO_VERIFY_LEAF_SIGNATURE",
  "ERR_TLS_CERT_ALTNAME_INVALID",
]);

/** Repeats a call until it is answered. Stays with one node until it fails, then tries the next. */
export class Resender {
  readonly #urls: string[];
  readonly #headers = new Headers({ "content-type": "application/json" });
  readonly #timeoutMs: number;
  readonly #fetch: typeof fetch;
  readonly #turns = new Turns(CONNECTIONS);
  #node: number;

  constructor(urls: string | readonly string[], options: ClientOptions) {
    this.#urls = [urls].flat().map((url) => url.replace(/\/$/, ""));
    if (this.#urls.length === 0 || !this.#urls.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError(`give one or more URLs such as http://127.0.0.1:7400, not "${urls}"`);
    }
    this.#timeoutMs = options.timeoutMs ?? 10_000;
    if (!(this.#timeoutMs > 0)) {
      throw new RangeError("timeoutMs must be a positive number");
    }
    if (options.token !== undefined) {
      this.#headers.set("authorization", `Bearer ${options.token}`);
    }
    this.#fetch = options.fetch ?? fetch;
    this.#node = Math.floor(Math.random() * this.#urls.length);
  }

  async send<Outcome>(call: Call): Promise<Answer<Outcome>> {
    let answer = await this.#resend(call, this.#timeoutMs, false);
    if (answer.status === "unknown" && ["/v1/charge", "/v1/reserve"].includes(call.path)) {
      const finish = { ...call, body: { ...call.body, finish_only: true } };
      answer = await this.#resend(finish, Math.min(this.#timeoutMs, FINISH_MS), true);
    }
    return answer as Answer<Outcome>;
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
        return this.#attempt(
          `${this.#urls[node]}`,
          call.path,
          request,
          deadline - performance.now(),
        );
      };
      const answer =
        (await this.#turns.run(attempt, deadline - performance.now())) ??
        undecided("busy", "every connection is in use");
      if (!isUndecided(answer)) {
        const shutOut = answer.status === "unauthorized" || answer.status === "forbidden";
        return inDoubt && shutOut ? stillInDoubt() : answer;
      }
      inDoubt ||= answer.status === "unknown";
      this.#node = (node + 1) % this.#urls.length;
      const pauseMs = Math.max(answer.retry_after_ms ?? 0, (backoffMs * (1 + Math.random())) / 2);
      const leftMs = deadline - performance.now() - pauseMs;
      if (leftMs < MIN_ATTEMPT_MS) {
        return inDoubt && answer.status !== "unknown" ? stillInDoubt() : answer;
      }
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
  }

  async #attempt(
    url: string,
    path: string,
    request: RequestInit,
    leftMs: number,
  ): Promise<AnyAnswer> {
    const send = this.#fetch;
    try {
      const response = await send(url + path, {
        ...request,
        redirect: "error",
        signal: AbortSignal.timeout(
          Math.ceil(Math.min(Math.max(leftMs, MIN_ATTEMPT_MS), ATTEMPT_MS)),
        ),
      });
      const answer = (await response.json().catch(() => null)) as AnyAnswer | null;
      // A proxy's error page says nothing of what the node behind it did.
      return typeof answer?.status === "string"
        ? answer
        : undecided("unknown", `${url} gave HTTP ${response.status}, not an answer`);
    } catch (error) {
      const cause = (error as { cause?: { code?: string } }).cause;
      return NEVER_SENT.has(cause?.code ?? "")
        ? undecided("busy", `${url} could not be reached: ${cause?.code}`)
        : undecided("unknown", `no answer came from ${url}: ${cause ?? error}`);
    }
  }
}

function isUndecided(answer: AnyAnswer): answer is Undecided {
  return answer.status === "moving" || answer.status === "busy" || answer.status === "unknown";
}

function undecided(status: Undecided["status"], message: string): Undecided {
  return { status, message, retry_after_ms: 0 };
}

function stillInDoubt(): Undecided {
  return undecided("unknown", "an earlier attempt may have been decided; resend the same key");
}
