import type { Amounts, Decision, Extension, Recording, Settlement, Usage } from "./answers.js";
import type { Calls } from "./calls.js";
import type { ReserveOptions } from "./options.js";
import { type AnyAnswer, isUndecided, undecided } from "./replies.js";

const DEFAULT_TTL_MS = 60_000;
const GRACE_MS = 2_000;
const RESEND_PAUSE_MS = 1_000;
const RESEND_MS = 3_600_000;

export type Bill = Settlement | Recording;

/** The key under which work is recorded once the hold of `key` has ended. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return `record:${Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** A replayed reservation is `allowed` even if its hold has ended, so check both. */
export function isOpen(reserved: Decision): boolean {
  return reserved.status === "allowed" && reserved.hold === "open";
}

export function isBilled(bill: Bill | undefined): boolean {
  return bill?.status === "committed" || bill?.status === "released";
}

/** The life of a scoped reservation's hold: reserve, extend, settle. It runs beside the work. */
export class HoldKeeper {
  readonly reserved: Promise<Decision>;
  /** The hold is settled, or given up on. */
  readonly stopped: Promise<void>;
  readonly amounts: Amounts;
  readonly used = new Map<string, number>();
  key = "";
  expiresAt = new Date(0);
  usage?: Usage[];
  settlement?: Bill;
  /** Undefined until the work ends. */
  succeeded?: boolean;
  readonly #calls: Calls;
  readonly #workspace: string;
  readonly #options: ReserveOptions;
  readonly #ttlMs: number;
  readonly #delayed: Promise<void>;
  #reportDelay = () => {};
  #wake = () => {};
  #settleBy = Number.POSITIVE_INFINITY;
  #billed: Amounts = {};

  /** With `followsUp`, a reserve that ends `unknown` is followed up, and its hold released. */
  constructor(
    calls: Calls,
    workspace: string,
    amounts: Amounts,
    options: ReserveOptions,
    followsUp: boolean,
  ) {
    this.#calls = calls;
    this.#workspace = workspace;
    this.#options = options;
    this.#ttlMs = options.ttlMs ?? DEFAULT_TTL_MS;
    this.amounts = { ...amounts };
    this.#delayed = new Promise((resolve) => {
      this.#reportDelay = resolve;
    });
    this.reserved = this.#reserve(amounts);
    this.stopped = this.#keep(followsUp);
  }

  /** The work is over. Resolves once it is billed, or one timeout has passed. */
  async end(succeeded: boolean): Promise<void> {
    this.succeeded = succeeded;
    this.#wake();
    await Promise.race([this.stopped.then(() => this.#recordRest()), this.#delayed]);
  }

  /** Gives the work a moment to end, then settles for what it has used so far. */
  close(): Promise<void> {
    this.#settleBy = Math.min(this.#settleBy, performance.now() + GRACE_MS);
    this.#wake();
    return this.stopped;
  }

  async extend(ttlMs: number): Promise<Extension> {
    const answer = await this.#calls.extend(this.#workspace, this.key, ttlMs);
    if (answer.status === "extended") {
      this.expiresAt = new Date(Math.max(+this.expiresAt, Date.parse(answer.expires_at)));
    }
    return answer;
  }

  async #reserve(amounts: Amounts): Promise<Decision> {
    const answer = await this.#calls.reserve(this.#workspace, amounts, this.#options);
    this.key = answer.key;
    this.usage = answer.usage;
    if (answer.status === "allowed") {
      this.expiresAt = new Date(`${answer.expires_at}`);
    }
    return answer;
  }

  async #keep(followsUp: boolean): Promise<void> {
    const sent = performance.now();
    let answer = await this.reserved;
    if (answer.status === "unknown" && followsUp) {
      const options = { ...this.#options, key: this.key, finishOnly: true };
      const finish = () => this.#calls.reserve(this.#workspace, this.amounts, options);
      answer = await this.#resend(finish, answer, this.#ttlMs);
    }
    if (isOpen(answer)) {
      // A hold that was resumed may be about to expire.
      await this.#keepExtending(answer.replayed ? 0 : sent + this.#ttlMs / 3);
      await this.#settle();
    }
  }

  async #keepExtending(firstDue: number): Promise<void> {
    let due = firstDue;
    while (this.succeeded === undefined && performance.now() < this.#settleBy) {
      const now = performance.now();
      if (now < due) {
        await this.#wait(Math.min(due - now, this.#settleBy - now, this.#ttlMs));
      } else {
        const answer = await this.extend(this.#ttlMs);
        const mayBeOpen = answer.status === "extended" || isUndecided(answer);
        due = mayBeOpen ? now + this.#ttlMs / 3 : Number.POSITIVE_INFINITY;
      }
    }
  }

  /** Undefined if the hold is to be released. */
  #due(): Amounts | undefined {
    if (this.used.size === 0) {
      return this.succeeded ? this.amounts : undefined;
    }
    return Object.fromEntries(
      Object.keys(this.amounts).map((meter) => [meter, this.used.get(meter) ?? 0]),
    );
  }

  async #settle(): Promise<void> {
    const due = this.#due();
    const options = { includeUsage: this.#options.includeUsage };
    this.#billed = due ?? {};
    const answer = await this.#bill(() =>
      due
        ? this.#calls.commit(this.#workspace, this.key, due, options)
        : this.#calls.release(this.#workspace, this.key, options),
    );
    if (due && answer.status === "expired") {
      await this.#record(this.key, due);
    }
  }

  /** Bills the work that went on after its hold had been settled. */
  async #recordRest(): Promise<void> {
    const billed = new Map(Object.entries(this.#billed));
    const rest = Object.entries(this.#due() ?? {}).map(([meter, due]) => [
      meter,
      due - (billed.get(meter) ?? 0),
    ]);
    if (this.settlement && isBilled(this.settlement) && rest.some(([, amount]) => amount !== 0)) {
      await this.#record(this.settlement.key, Object.fromEntries(rest));
    }
  }

  async #record(afterKey: string, amounts: Amounts): Promise<void> {
    const options = {
      key: await recordKey(afterKey),
      firstSentAt: new Date(),
      includeUsage: this.#options.includeUsage,
    };
    await this.#bill(() => this.#calls.record(this.#workspace, amounts, options));
  }

  /** The scope waits for one timeout. After that the call is resent in the background. */
  async #bill(send: () => Promise<Bill>): Promise<Bill> {
    let answer = await send();
    if (isUndecided(answer)) {
      const message = `the settlement is resent for an hour or until the client closes: ${answer.message}`;
      this.settlement = { ...undecided("unknown", message), key: answer.key };
      this.#reportDelay();
      answer = await this.#resend(send, answer, RESEND_MS);
      if (!isBilled(answer)) {
        return answer;
      }
    }
    this.settlement = answer;
    this.usage = answer.usage;
    return answer;
  }

  async #resend<T extends AnyAnswer>(send: () => Promise<T>, first: T, forMs: number): Promise<T> {
    const deadline = performance.now() + forMs;
    let answer = first;
    while (isUndecided(answer) && !this.#isClosing() && performance.now() < deadline) {
      await this.#wait(RESEND_PAUSE_MS);
      answer = await send();
    }
    return answer;
  }

  /** Only a wait that `close` is waiting for keeps Node.js running. Other runtimes have no `unref`. */
  #wait(ms: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, ms);
      if (!this.#isClosing()) {
        timer.unref?.();
      }
      this.#wake = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }

  #isClosing(): boolean {
    return Number.isFinite(this.#settleBy);
  }
}
