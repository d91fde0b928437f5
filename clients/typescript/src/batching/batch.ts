import { type AnyAnswer, parse, REFUSALS_UNREAD, readBody, readFailure } from "../replies.js";
import { pathOf } from "../request.js";
import { userAgent } from "../runtime.js";
import type { Entry } from "./entry.js";

const NDJSON = "application/x-ndjson";
const EPOCH = "tallyhall-epoch";
/**
 * Next.js and others keep answers whatever their headers say. Cloudflare Workers obey the headers,
 * and throw on this option under compatibility dates before 2024-11-11.
 */
const NO_CACHE = userAgent() === "Cloudflare-Workers" ? {} : { cache: "no-store" as const };

export interface Http {
  fetch: typeof fetch;
  headers: Headers;
  logins: ReadonlyMap<string, string>;
}

/** Without an answer, the node could not read the batch as a whole, and ran none of it. */
export type Listener = (entry: Entry, answer: AnyAnswer | undefined) => void;

/** One HTTP request, and the reading of its response. A lone call goes to its own endpoint. */
export class Batch {
  /** By index in the request. */
  readonly unanswered: (Entry | undefined)[];
  readonly node: string;
  readonly sentAt = performance.now();
  /** The request failed, or ran out of time. */
  hasFailed = false;
  readonly #entries: Entry[];
  readonly #listener: Listener;

  constructor(entries: Entry[], node: string, listener: Listener) {
    this.unanswered = [...entries];
    this.#entries = entries;
    this.node = node;
    this.#listener = listener;
  }

  /** Its own timeout may be too late for some of its attempts. */
  get isShared(): boolean {
    return this.#entries.length > 1 || this.#entries.some(({ attempts }) => attempts.length > 1);
  }

  get mostTimeouts(): number {
    let most = 0;
    for (const { attempts } of this.#entries) {
      for (const attempt of attempts) {
        most = Math.max(most, attempt.timeouts);
      }
    }
    return most;
  }

  /** The listener hears of each entry once, whatever the network does. True if a response began. */
  async send(http: Http, maxMs: number): Promise<boolean> {
    let responded = false;
    let failure: unknown = "the response ended early";
    try {
      const response = await this.#request(http, maxMs);
      responded = true;
      keepHighestEpoch(http.headers, response.headers.get(EPOCH));
      const isStream = response.headers.get("content-type")?.startsWith(NDJSON);
      if (isStream && response.status === 200 && response.body && this.#entries.length > 1) {
        await this.#readLines(response.body);
      } else {
        this.#readWhole(response.status, await response.text());
      }
    } catch (error) {
      failure = error;
      this.hasFailed = true;
      if (error instanceof Error && error.name === "TimeoutError") {
        for (const attempt of this.unanswered.flatMap((entry) => entry?.attempts ?? [])) {
          attempt.timeouts++;
        }
      }
    }
    this.#answerRest(() => readFailure(failure, this.node));
    return responded;
  }

  #request({ fetch, headers: common, logins }: Http, maxMs: number): Promise<Response> {
    const headers = new Headers(common);
    const login = logins.get(this.node);
    if (login !== undefined) {
      headers.set("authorization", login);
    }
    const { call, content, ticket } = (this.#entries[0] as Entry).first;
    let [path, body] = [pathOf(call), content];
    if (this.#entries.length > 1) {
      const items = this.#entries.map(
        ({ first }) => `{"op":"${first.call.op}",${first.content?.slice(1)}`,
      );
      [path, body] = ["/v1/batch", `{"requests":[${items.join(",")}]}`];
      headers.set("accept", NDJSON);
    } else if (call.changeKey !== undefined) {
      headers.set("idempotency-key", call.changeKey);
      headers.set("tallyhall-ticket", ticket ?? "none");
      headers.set("prefer", "ticket-ok");
    }
    let deadline = 0;
    for (const { attempts } of this.#entries) {
      for (const attempt of attempts) {
        deadline = Math.max(deadline, attempt.deadline);
      }
    }
    const timeoutMs = Math.ceil(Math.min(Math.max(deadline - performance.now(), 1), maxMs));
    return fetch(this.node + path, {
      method: call.method,
      headers,
      body,
      ...NO_CACHE,
      // A redirect is never followed. Edge runtimes throw on "error" before they send.
      redirect: "manual",
      signal: AbortSignal.timeout(timeoutMs),
    });
  }

  async #readLines(body: ReadableStream<Uint8Array>): Promise<void> {
    const reader = body.getReader();
    const decoder = new TextDecoder();
    let unread = "";
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      const lines = (unread + decoder.decode(piece.value, { stream: true })).split("\n");
      unread = lines.pop() ?? "";
      for (const line of lines) {
        const { index, resent: _, ...answer } = parse(line);
        const entry = typeof index === "number" && this.unanswered[index];
        if (entry) {
          this.unanswered[index] = undefined;
          this.#listener(entry, readBody(answer, 200, this.node, entry.first.call, line));
        }
      }
    }
  }

  #readWhole(code: number, text: string): void {
    const body = parse(text);
    const read = (answer: unknown, entry: Entry) =>
      readBody({ ...Object(answer) }, code, this.node, entry.first.call, text);
    const { status } = body;
    if (this.#entries.length === 1) {
      this.#answerRest((entry) => read(body, entry));
    } else {
      this.#answerRest((entry) => {
        const answer = read(REFUSALS_UNREAD.includes(status as string) ? body : {}, entry);
        return answer.status === "invalid" ? undefined : answer;
      });
    }
  }

  #answerRest(answerTo: (entry: Entry) => AnyAnswer | undefined): void {
    this.unanswered.forEach((entry, index) => {
      if (entry) {
        this.unanswered[index] = undefined;
        this.#listener(entry, answerTo(entry));
      }
    });
  }
}

/** A node that a restore left behind then refuses the client's requests. */
function keepHighestEpoch(sent: Headers, seen: string | null): void {
  if (seen !== null && /^\d{1,15}$/.test(seen) && Number(seen) > Number(sent.get(EPOCH))) {
    sent.set(EPOCH, seen);
  }
}
