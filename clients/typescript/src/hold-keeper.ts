import type { Amounts, Decision, Extension, Recording, Settlement, Usage } from "./answers.js";
import type { Calls } from "./calls.js";
import type { ReserveOptions } from "./options.js";
import { type AnyAnswer, isUndecided, undecided } from "./replies.js";
import { flatten } from "./request.js";
import { type Bill, exitReports, hasWork, logUnbilled } from "./unbilled.js";

const DEFAULT_TTL_MS = 60_000;
/** Work that has counted and then falls silent for this long, and a time to live, is abandoned. */
const MIN_IDLE_MS = 60_000;
const GRACE_MS = 2_000;
const RESEND_PAUSE_MS = 1_000;
const RESEND_MS = 3_600_000;

export type Settled = Settlement | Recording;

/** The key under which work is recorded once the hold of `key` has ended. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return `record:${Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** A replayed reservation is `allowed` even if its hold has ended, so check both. */
export function isOpen(reserved: Decision): boolean {
  return reserved.status === "allowed" && reserved.hold === "open";
}

export function isBilled(answer: Settled | undefined): boolean {
  return answer?.status === "committed" || answer?.status === "released";
}

/**
 * The life of a scoped reservation's hold: reserve, extend, settle. It runs beside the work, and
 * rests whenever nothing is left to bill, so that abandoned work can be collected.
 */
export class HoldKeeper {
  readonly reserved: Promise<Decision>;
  readonly amounts: Amounts;
  readonly used = new Map<string, number>();
  /** What closing made it give up on. */
  readonly unbilled: Bill[] = [];
  key = "";
  decidedAt = new Date(0);
  expiresAt = new Date(0);
  usage?: Usage[];
  settlement?: Settled;
  /** Undefined until the work ends. */
  succeeded?: boolean;
  readonly #calls: Calls;
  readonly #running: Set<HoldKeeper>;
  readonly #workspace: string;
  readonly #options: ReserveOptions;
  readonly #ttlMs: number;
  #stopped: Promise<void>;
  #isResting = false;
  #reportDelay = () => {};
  #wake = () => {};
  #settleBy = Number.POSITIVE_INFINITY;
  #idleAt = 0;
  #billed: Amounts = {};
  /** Each record's key is derived from the key before it. */
  #lastKey = "";
  #underWay?: Bill;
  #isDelayed = false;
  #hasGivenUp = false;

  /**
   * @param running has this keeper while it has anything to do
   * @param followsUp a reserve that ends `unknown` is followed up, and its hold released
   */
  constructor(
    calls: Calls,
    running: Set<HoldKeeper>,
    workspace: string,
    amounts: Amounts,
    options: ReserveOptions,
    followsUp: boolean,
  ) {
    this.#calls = calls;
    this.#running = running;
    this.#workspace = workspace;
    this.#options = options;
    this.#ttlMs = options.ttlMs ?? DEFAULT_TTL_MS;
    this.amounts = flatten(Object(amounts));
    this.reserved = this.#reserve(amounts);
    this.#stopped = this.#run(this.#keep(followsUp));
  }

  /** The work is not abandoned, nor will it be within `forMs`. */
  stillWorking(forMs = 0): void {
    const patienceMs = Math.max(forMs, this.#ttlMs, MIN_IDLE_MS);
    this.#idleAt = Math.max(this.#idleAt, performance.now() + patienceMs);
    this.#resume();
  }

  /** The work is over. Resolves once it is billed, or one timeout has passed. */
  async end(succeeded: boolean): Promise<void> {
    this.succeeded = succeeded;
    this.#wake();
    this.#resume();
    if (!this.#isDelayed) {
      const delayed = new Promise<void>((resolve) => {
        this.#reportDelay = resolve;
      });
      await Promise.race([this.#stopped, delayed]);
    }
  }

  /** Gives the work a moment to end, then settles for what it has used so far. */
  close(): Promise<void> {
    this.#settleBy = Math.min(this.#settleBy, performance.now() + GRACE_MS);
    this.#wake();
    return this.#stopped;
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
    this.key = this.#lastKey = answer.key;
    this.usage = answer.usage;
    if (answer.status === "allowed") {
      this.decidedAt = new Date(answer.decided_at);
      this.expiresAt = new Date(`${answer.expires_at}`);
    }
    return answer;
  }

  #resume(): void {
    if (this.#isResting && this.#hasMoreToBill()) {
      this.#isResting = false;
      this.#stopped = this.#run(this.#recordRest().then(() => true));
    }
  }

  /** `first` resolves to false if no work ran, so nothing can follow it. */
  async #run(first: Promise<boolean>): Promise<void> {
    this.#running.add(this);
    exitReports.add(this.#reportExit);
    try {
      if (await first) {
        while (this.#hasMoreToBill()) {
          await this.#recordRest();
        }
        this.#isResting = true;
      }
    } finally {
      this.#running.delete(this);
      exitReports.delete(this.#reportExit);
    }
  }

  async #keep(followsUp: boolean): Promise<boolean> {
    const sent = performance.now();
    let answer = await this.reserved;
    if (answer.status === "unknown" && followsUp) {
      const options = { ...this.#options, key: this.key, finishOnly: true };
      const finish = () => this.#calls.reserve(this.#workspace, this.amounts, options);
      answer = await this.#resend(finish, answer, this.#ttlMs);
    }
    if (isOpen(answer)) {
      // A hold that was resumed may be about to expire.
      await this.#awaitWork(answer.replayed ? 0 : sent + this.#ttlMs / 3);
      await this.#settle();
    }
    return isOpen(answer);
  }

  /** Extends the hold until the work ends or is abandoned, or the client closes. */
  async #awaitWork(firstExtension: number): Promise<void> {
    let due = firstExtension;
    while (this.succeeded === undefined) {
      const now = performance.now();
      const settleAt = this.used.size > 0 ? Math.min(this.#settleBy, this.#idleAt) : this.#settleBy;
      if (now >= settleAt) {
        return;
      }
      if (now < due) {
        await this.#wait(Math.min(due - now, settleAt - now, this.#ttlMs));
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

  /** What is due beyond the bills made so far. */
  #rest(): Amounts {
    const billed = new Map(Object.entries(this.#billed));
    const due = Object.entries(this.#due() ?? {});
    return Object.fromEntries(due.map(([meter, all]) => [meter, all - (billed.get(meter) ?? 0)]));
  }

  /** Once the client is closed, that waits for the work's end. */
  #hasMoreToBill(): boolean {
    return (this.succeeded !== undefined || !this.#isClosing()) && hasWork(this.#rest());
  }

  async #settle(): Promise<void> {
    const due = this.#due();
    const [workspace, key] = [this.#workspace, this.key];
    const options = { includeUsage: this.#options.includeUsage };
    this.#billed = due ?? {};
    const answer = await this.#bill(
      { call: "commit", workspace, key, amounts: this.#billed },
      () =>
        due
          ? this.#calls.commit(workspace, key, due, options)
          : this.#calls.release(workspace, key, options),
    );
    if (due && answer.status === "expired") {
      await this.#record(due);
    } else if (!isBilled(answer)) {
      // Whoever makes this commit later may need its record key.
      this.#lastKey = await recordKey(key);
    }
  }

  /** Bills the work that went on after its hold had been settled. */
  async #recordRest(): Promise<void> {
    await this.#awaitWork(Number.POSITIVE_INFINITY);
    const rest = this.#rest();
    this.#billed = this.#due() ?? {};
    await this.#record(rest);
  }

  async #record(amounts: Amounts): Promise<void> {
    const [workspace, key] = [this.#workspace, await recordKey(this.#lastKey)];
    const options = { key, firstSentAt: new Date(), includeUsage: this.#options.includeUsage };
    this.#lastKey = key;
    await this.#bill({ call: "record", workspace, key, amounts }, () =>
      this.#calls.record(workspace, amounts, options),
    );
  }

  /** The scope waits for one timeout. After that the call is resent in the background. */
  async #bill(bill: Bill, send: () => Promise<Settled>): Promise<Settled> {
    this.#underWay = bill;
    const first = await send();
    let answer = first;
    if (isUndecided(first)) {
      const message = `the settlement is resent for an hour or until the client closes: ${first.message}`;
      this.#report({ ...undecided("unknown", message), key: first.key });
      this.#isDelayed = true;
      this.#reportDelay();
      answer = await this.#resend(send, first, RESEND_MS);
      this.#isDelayed = false;
    }
    this.#underWay = undefined;
    if (!isUndecided(first) || isBilled(answer)) {
      this.#report(answer);
    }
    if (!isBilled(answer) && answer.status !== "expired") {
      this.#giveUp(bill, answer);
    }
    return answer;
  }

  /** A later success must not hide an earlier failure. */
  #report(answer: Settled): void {
    if (!this.#hasGivenUp) {
      this.settlement = answer;
      this.usage = answer.usage;
    }
  }

  #giveUp(bill: Bill, cause: unknown): void {
    if (hasWork(bill.amounts)) {
      this.#hasGivenUp = true;
      if (this.#isClosing()) {
        this.unbilled.push(bill);
      }
      logUnbilled(bill, cause);
    }
  }

  readonly #reportExit = (): void => {
    const cause = "the process exited before the client was closed";
    if (this.#underWay) {
      this.#giveUp(this.#underWay, cause);
    }
    const amounts = this.#rest();
    if (hasWork(amounts)) {
      logUnbilled({ workspace: this.#workspace, key: this.key, amounts }, cause);
    }
  };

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
