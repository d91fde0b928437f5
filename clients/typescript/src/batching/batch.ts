import { numbersHeader } from "../call-numbers.js";
import { LEAST_SILENCE_MS } from "../nodes.js";
import { type AnyAnswer, parse, REFUSALS_UNREAD, readBody, readFailure } from "../replies.js";
import { isDecision, isRead, pathOf } from "../request.js";
import type { Entry } from "./entry.js";
import type { Exchange, Outgoing } from "./exchange.js";

const NDJSON = "application/x-ndjson";
const EPOCH = "tallyhall-epoch";
/** A client with a shorter timeout does not hang up when that has passed. */
export const SHORT_TIMEOUT_MS = 1_000;

export interface Http {
  exchange: Exchange;
  headers: Record<string, string>;
  logins: ReadonlyMap<string, string>;
}

export function headersFor({ headers, logins }: Http, node: string): Http["headers"] {
  const authorization = logins.get(node);
  return authorization === undefined ? { ...headers } : { ...headers, authorization };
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
  /** The node has asked that later requests go to another. */
  isAskedToLeave = false;
  /** The most calls that a full node allows a batch. It is 0 while the node has room. */
  callsInATurn = 0;
  /** A full node may refuse it unread. */
  isPaced = false;
  readonly #clientTimeoutMs: number;
  /** Hanging up would cost a connection, whose handshake may never fit in a short timeout. */
  readonly #isKeptOpen: boolean;
  readonly #entries: Entry[];
  readonly #listener: Listener;

  constructor(entries: Entry[], node: string, clientTimeoutMs: number, listener: Listener) {
    const { call } = (entries[0] as Entry).first;
    this.#isKeptOpen = clientTimeoutMs < SHORT_TIMEOUT_MS && (isDecision(call) || isRead(call));
    this.#clientTimeoutMs = clientTimeoutMs;
    this.unanswered = [...entries];
    this.#entries = entries;
    this.node = node;
    this.#listener = listener;
  }

  /** Its own timeout may be too late for some of its attempts. */
  get needsSweeps(): boolean {
    const entries = this.#entries;
    return (
      this.#isKeptOpen || entries.length > 1 || entries.some(({ attempts }) => attempts.length > 1)
    );
  }

  mayShowSilence(now: number): boolean {
    return (
      this.unanswered.some((entry) => entry?.attempts.length === 0) &&
      (!this.#isKeptOpen || now - this.sentAt >= LEAST_SILENCE_MS)
    );
  }

  /** Ends the calls that nobody waits for, so that resends neither join them nor wait behind them. */
  writeOffUnawaited(): void {
    if (this.#isKeptOpen) {
      this.hasFailed = true;
      const lost = () => readFailure("the node is silent", this.node);
      this.#answerRest(lost, ({ attempts }) => attempts.length === 0);
    }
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
    let code = 0;
    let failure: unknown = "the response ended early";
    try {
      let [isStream, unread] = [false, ""];
      await http.exchange(this.#request(http, maxMs), {
        begin: (status, header) => {
          code = status;
          keepHighestEpoch(http.headers, header(EPOCH));
          this.isAskedToLeave = header("tallyhall-elsewhere") !== "";
          this.callsInATurn = Number(/^\d{1,9}$/.exec(header("tallyhall-full")) ?? 0);
          isStream =
            code === 200 && this.#entries.length > 1 && header("content-type").startsWith(NDJSON);
        },
        read: (text) => {
          unread = isStream ? this.#readLines(unread + text) : unread + text;
        },
      });
      if (!isStream) {
        this.#readWhole(code, unread);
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
    return code !== 0;
  }

  #request(http: Http, maxMs: number): Outgoing {
    const numbers = numbersHeader(this.#entries.map(({ first }) => first.call.number ?? 0));
    const headers = { ...headersFor(http, this.node), ...numbers };
    const { call, content, ticket } = (this.#entries[0] as Entry).first;
    if (isDecision(call)) {
      headers["tallyhall-timeout"] = String(Math.ceil(Math.min(this.#clientTimeoutMs, 60_000)));
    }
    if (this.isPaced) {
      headers["tallyhall-paced"] = "true";
    }
    let [path, body] = [pathOf(call), content];
    if (this.#entries.length > 1) {
      const items = this.#entries.map(
        ({ first }) => `{"op":"${first.call.op}",${first.content?.slice(1)}`,
      );
      [path, body] = ["/v1/batch", `{"requests":[${items.join(",")}]}`];
      headers.accept = NDJSON;
    } else if (call.changeKey !== undefined) {
      headers["idempotency-key"] = call.changeKey;
      headers["tallyhall-ticket"] = ticket ?? "none";
      headers.prefer = "ticket-ok";
    }
    let deadline = this.#isKeptOpen ? Number.POSITIVE_INFINITY : 0;
    for (const { attempts } of this.#entries) {
      for (const attempt of attempts) {
        deadline = Math.max(deadline, attempt.deadline);
      }
    }
    const timeoutMs = Math.ceil(Math.min(Math.max(deadline - performance.now(), 1), maxMs));
    return { url: this.node + path, method: call.method, headers, body, timeoutMs };
  }

  /** Gives what is left after the last whole line. */
  #readLines(text: string): string {
    const lines = text.split("\n");
    const rest = lines.pop() ?? "";
    for (const line of lines) {
      const { index, resent: _, ...answer } = parse(line);
      const entry = typeof index === "number" && this.unanswered[index];
      if (entry) {
        this.unanswered[index] = undefined;
        this.#listener(entry, readBody(answer, 200, this.node, entry.first.call, line));
      }
    }
    return rest;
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

  #answerRest(
    answerTo: (entry: Entry) => AnyAnswer | undefined,
    isMeant: (entry: Entry) => boolean = () => true,
  ): void {
    this.unanswered.forEach((entry, index) => {
      if (entry && isMeant(entry)) {
        this.unanswered[index] = undefined;
        this.#listener(entry, answerTo(entry));
      }
    });
  }
}

/** A node that a restore left behind then refuses the client's requests. */
function keepHighestEpoch(sent: Http["headers"], seen: string): void {
  if (/^\d{1,15}$/.test(seen) && Number(seen) > Number(sent[EPOCH] ?? 0)) {
    sent[EPOCH] = seen;
  }
}
