import type {
  Amounts,
  Check,
  Decision,
  Extension,
  Recording,
  Report,
  Settlement,
  Usage,
} from "./answers.js";
import type { Source } from "./kept-open.js";

export type Settled = Settlement | Recording | Report;
export type Work<T> = (hold: Reservation) => T | Promise<T>;

/** A scoped reservation could not start, be extended or be settled. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    problem: string,
    readonly answer: Decision | Check | Extension | Settled,
  ) {
    super(`${problem}: ${JSON.stringify(answer)}`);
  }
}

/**
 * An open hold, which extends itself and reports what `use` adds up. Without `use`, work that
 * succeeded is billed the whole hold, and work that threw nothing. Work that counts is stopped if it
 * does not call `use` for 15 minutes, or its time to live if that is longer.
 */
export interface Reservation {
  readonly key: string;
  readonly expiresAt: Date;
  /** Whether the work runs without a decision. Its bill is then under `recordKey(key)`. */
  readonly unchecked: boolean;
  /** Aborts when the work must stop, because it has no room or was silent too long. Pass it to `fetch`. */
  readonly signal: AbortSignal;
  /** Names the period of the last bill: the hold's admission, unless the work outlasted it. */
  readonly decidedAt: Date;
  /** After the work: lines of JSON, to keep for `tallyhall restore --work`. */
  readonly logLines: string[];
  /** After the work: the final report or the record, with any `shortfall`, or the release. */
  readonly settlement?: Settled;
  /** With `includeUsage`: as read after the reserve, and then after the settlement. */
  readonly usage?: Usage[];
  /**
   * Adds to the bill. The total is reported within a second, if the event loop gets a turn. Once
   * `signal` has aborted, it throws `RefusedError` after adding.
   */
  use(meter: string, amount: number): void;
  /** The exact totals so far, with any money. */
  readonly totals: Amounts;
  /** What would be billed if the work ended now. */
  readonly estimated: Amounts;
  /** Totals that are billed at the end, unless `set` replaces them. It throws as `use` does. */
  estimate(totals: Amounts): void;
  /** Exact totals of work that is done. They replace estimates, and lower no exact total. */
  set(totals: Amounts): void;
  /**
   * The same chunks, each shown to `each`. The scope outlasts its work until they end, fail or are
   * cancelled, and `signal` then aborts.
   */
  until<T>(stream: Source<T>, each?: (chunk: T) => unknown): ReadableStream<T>;
  /** As `until`, for a stream within the work: it waits for room, and keeps nothing open. */
  pace<T>(stream: Source<T>, each?: (chunk: T) => unknown): ReadableStream<T>;
  /** Keeps the hold for at least `ttlMs` from now, or throws `RefusedError`. */
  extend(ttlMs: number): Promise<void>;
}
