import type { Amounts, Decision, Extension, Usage } from "./answers.js";
import type { Calls } from "./calls.js";
import type { ReserveOptions } from "./options.js";
import { type AnyAnswer, isUndecided, undecided } from "./replies.js";
import { flatten } from "./request.js";
import { mayResend, RESEND_PAUSE_MS, resendInRound } from "./resend-round.js";
import { findsHoldMissing, isBilled, type Settled, Tally } from "./tally.js";
import { type DatedBill, exitReports, logUnbilled } from "./unbilled.js";

const DEFAULT_TTL_MS = 60_000;
/** Work that has counted and then falls silent for this long, or a time to live, is abandoned. */
const MIN_IDLE_MS = 60_000;
const GRACE_MS = 2_000;
const MIN_EXTENSION_MS = 250;
/** If these are all slow, the time to live is shorter than a round trip. */
const MAX_CONFIRMATIONS = 3;
const RESEND_MS = 3_600_000;

/** A replayed reservation is `allowed` even if its hold has ended, so check both. */
export function isOpen(reserved: Decision): boolean {
  return reserved.status === "allowed" && reserved.hold === "open";
}

/**
 * The life of a scoped reservation's hold: reserve, extend, settle. It runs beside the work, and
 * rests whenever nothing is left to bill, so that abandoned work can be collected.
 */
export class HoldKeeper {
  readonly reserved: Promise<Decision>;
  readonly tally: Tally;
  /** What closing made it give up on. */
  readonly unbilled: DatedBill[] = [];
  key = "";
  expiresAt = new Date(0);
  usage?: Usage[];
  settlement?: Settled;
  readonly #calls: Calls;
  readonly #extensions: Calls;
  readonly #running: Set<HoldKeeper>;
  readonly #workspace: string;
  readonly #options: ReserveOptions;
  readonly #isOwnerGiven: boolean;
  readonly #ttlMs: number;
  #stopped: Promise<void>;
  #isResting = false;
  #reportDelay = () => {};
  #wake = () => {};
  #settleBy = Number.POSITIVE_INFINITY;
  #idleAt = 0;
  #sentAt = 0;
  #mustBillNow = false;
  #isDelayed = false;
  #hasGivenUp = false;

  /**
   * @param callsWithin gives calls that take no longer than that
   * @param running has this keeper while it has anything to do or to bill
   * @param followsUp a reserve that ends `unknown` is followed up, and its hold released
   */
  constructor(
    callsWithin: (ms: number) => Calls,
    running: Set<HoldKeeper>,
    workspace: string,
    amounts: Amounts,
    options: ReserveOptions,
    followsUp: boolean,
  ) {
    this.#running = running;
    this.#workspace = workspace;
    const { owner = crypto.randomUUID(), firstSentAt = new Date() } = options;
    this.#options = { ...options, owner, firstSentAt };
    this.#isOwnerGiven = options.owner !== undefined;
    this.#ttlMs = options.ttlMs ?? DEFAULT_TTL_MS;
    this.#calls = callsWithin(Number.POSITIVE_INFINITY);
    // A silent node must leave time to ask another before the hold expires.
    this.#extensions = callsWithin(Math.max(this.#ttlMs / 3, MIN_EXTENSION_MS));
    this.tally = new Tally(workspace, flatten(Object(amounts)));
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
    this.tally.succeeded = succeeded;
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
    this.#mustBillNow = true;
    this.#wake();
    this.#resume();
    return this.#stopped;
  }

  async extend(ttlMs: number, calls = this.#calls): Promise<Extension> {
    const answer = await calls.extend(this.#workspace, this.key, ttlMs);
    if (answer.status === "extended") {
      this.expiresAt = new Date(Math.max(+this.expiresAt, Date.parse(answer.expires_at)));
    }
    return answer;
  }

  async #reserve(amounts: Amounts): Promise<Decision> {
    this.#sentAt = performance.now();
    let answer = await this.#calls.reserve(this.#workspace, amounts, this.#options);
    this.key = this.tally.key = answer.key;
    this.usage = answer.usage;
    if (answer.status === "allowed") {
      this.tally.log.admittedAt = new Date(answer.decided_at);
      this.expiresAt = new Date(`${answer.expires_at}`);
    }
    for (let tries = 0; tries < MAX_CONFIRMATIONS && this.#mayHaveExpired(answer); tries++) {
      this.#sentAt = performance.now();
      const extension = await this.extend(this.#ttlMs);
      if (extension.status === "expired") {
        answer = { ...answer, hold: "expired" } as Decision;
      } else if (extension.status !== "extended") {
        answer = { ...extension, allowed: false };
      }
    }
    return answer;
  }

  /** While its answer was on the way. */
  #mayHaveExpired(reserved: Decision): boolean {
    const isAwaited = isOpen(reserved) && this.tally.succeeded === undefined;
    return isAwaited && performance.now() - this.#sentAt >= (this.#ttlMs * 2) / 3;
  }

  #resume(): void {
    if (this.#isResting && this.#hasMoreToBill()) {
      this.#isResting = false;
      this.#stopped = this.#run(this.#recordRest().then(() => true));
    } else if (this.#isResting) {
      this.#register(this.tally.hasRest());
    }
  }

  #register(isUnsettled: boolean): void {
    this.#running[isUnsettled ? "add" : "delete"](this);
    exitReports[isUnsettled ? "add" : "delete"](this.#reportExit);
  }

  /** `first` resolves to false if no work ran, so nothing can follow it. */
  async #run(first: Promise<boolean>): Promise<void> {
    this.#register(true);
    try {
      if (await first) {
        while (this.#hasMoreToBill()) {
          await this.#recordRest();
        }
        this.#isResting = true;
      }
    } finally {
      this.#register(this.tally.hasRest());
    }
  }

  async #keep(followsUp: boolean): Promise<boolean> {
    let answer = await this.reserved;
    if (answer.status === "unknown" && followsUp) {
      const options = { ...this.#options, key: this.key, finishOnly: true };
      const finish = () => this.#calls.reserve(this.#workspace, this.tally.reserved, options);
      answer = await this.#resend(finish, answer, this.#ttlMs);
    }
    if (isOpen(answer)) {
      // A hold that was resumed may be about to expire.
      await this.#awaitWork(answer.replayed ? 0 : this.#sentAt + this.#ttlMs / 3);
      // The caller's next try, as the same owner, may already be working under the hold.
      if (this.tally.hasBegun || this.tally.succeeded === undefined || !this.#isOwnerGiven) {
        await this.#billDue();
      }
    }
    return isOpen(answer);
  }

  /** Extends the hold until the work ends or is abandoned, or the client closes. */
  async #awaitWork(firstExtension: number): Promise<void> {
    let due = firstExtension;
    while (this.tally.succeeded === undefined) {
      const now = performance.now();
      const settleAt =
        this.tally.used.size > 0 ? Math.min(this.#settleBy, this.#idleAt) : this.#settleBy;
      if (now >= settleAt) {
        return;
      }
      if (now < due) {
        await this.#wait(Math.min(due - now, settleAt - now, this.#ttlMs));
      } else {
        const answer = await this.extend(this.#ttlMs, this.#extensions);
        const mayBeOpen = answer.status === "extended" || isUndecided(answer);
        due = mayBeOpen ? now + this.#ttlMs / 3 : Number.POSITIVE_INFINITY;
      }
    }
  }

  /** Once the client is closed, that waits for the work's end, or for another `close`. */
  #hasMoreToBill(): boolean {
    const waits = this.#isClosing() && !this.#mustBillNow && this.tally.succeeded === undefined;
    return !waits && this.tally.hasRest();
  }

  /** Bills the work that went on after its hold had been settled. */
  async #recordRest(): Promise<void> {
    await this.#awaitWork(Number.POSITIVE_INFINITY);
    await this.#billDue();
  }

  async #billDue(): Promise<void> {
    const { tally } = this;
    await tally.prepare();
    this.#mustBillNow = false;
    for (tally.begin(); tally.underWay; ) {
      const answer = await this.#bill(tally.underWay);
      const lost = await tally.conclude(answer);
      if (lost) {
        this.#hasGivenUp ||= !isBilled(answer);
        this.#giveUp(lost, isBilled(answer) ? "its meters had lost their limits" : answer);
      }
    }
  }

  /** The scope waits for one timeout. After that the call is resent in the background. */
  async #bill({ call, workspace, key, amounts, firstSentAt }: DatedBill): Promise<Settled> {
    const options = {
      includeUsage: this.#options.includeUsage,
      firstSentAt: new Date(firstSentAt),
    };
    const send = (): Promise<Settled> => {
      if (call === "record") {
        return this.#calls.record(workspace, amounts, { ...options, key });
      }
      return Object.keys(amounts).length > 0
        ? this.#calls.commit(workspace, key, amounts, options)
        : this.#calls.release(workspace, key, options);
    };
    const first = await send();
    let answer = first;
    if (isUndecided(first)) {
      const message = `the settlement is resent for an hour or until the client closes: ${first.message}`;
      this.#report({ ...undecided("unknown", message), key: first.key });
      this.#isDelayed = true;
      this.#reportDelay();
      const last = await this.#resend(send, first, RESEND_MS);
      // An earlier try may be in a backup that is yet to be restored.
      answer = findsHoldMissing(last) ? first : last;
      this.#isDelayed = false;
    }
    if (!isUndecided(first) || isBilled(answer)) {
      this.#report(answer);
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

  #giveUp(bill: DatedBill, cause: unknown): void {
    if (this.#isClosing()) {
      this.unbilled.push(bill);
    }
    logUnbilled(bill, cause);
  }

  readonly #reportExit = (): void => {
    for (const bill of this.tally.owed()) {
      logUnbilled(bill, "the process exited before this work was billed");
    }
  };

  async #resend<T extends AnyAnswer>(send: () => Promise<T>, first: T, forMs: number): Promise<T> {
    const deadline = performance.now() + forMs;
    let answer = first;
    while (isUndecided(answer) && !this.#isClosing() && performance.now() < deadline) {
      await this.#wait(RESEND_PAUSE_MS);
      if (mayResend() || this.#isClosing()) {
        answer = await resendInRound(send);
      }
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
