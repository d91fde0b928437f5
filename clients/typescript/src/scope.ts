import type { Amounts, Decision, Extension, Rejected, Usage } from "./answers.js";
import { Calls } from "./calls.js";
import type { ReserveOptions } from "./options.js";
import { type AnyAnswer, isBilled, isUndecided, undecided } from "./replies.js";
import { type Call, flatten, newKey } from "./request.js";
import { resendInRounds } from "./resend-round.js";
import type { Resender } from "./resender.js";
import { RefusedError, type Reservation, type Settled, type Work } from "./reservation.js";
import { unlessAborted, unrefTimer } from "./runtime.js";
import { billedBy, detailsOf, ScopeLog } from "./scope-log.js";
import { beyond, recordKey, Tally, withoutMeter } from "./tally.js";
import { type Bill, logUnbilled, sumOf, unsettled } from "./unbilled.js";

/** Work that has counted and then falls silent for this long, or a time to live, is abandoned. */
const MIN_IDLE_MS = 60_000;
/** Shorter work needs only its final report. Later reports leave some slack for a late timer. */
const [FIRST_REPORT_MS, REPORT_MS] = [1_000, 900];
/** Above this many unsettled scopes, a reserve that ended `unknown` is left to expire. */
const MAX_SCOPES_FOR_FOLLOW_UP = 1_000;
/** If these are all slow, the time to live is shorter than a round trip. */
const MAX_CONFIRMATIONS = 3;

/** The life of a scope's hold. A report carries totals, so any of these steps may overlap. */
export class Scope implements Reservation {
  readonly key: string;
  usage?: Usage[];
  settlement?: Settled;
  /** The bill that is being resent, as it was logged. */
  delayed?: Bill;
  unbilled: Bill[] = [];
  readonly #log: ScopeLog;
  readonly #tally: Tally;
  readonly #options: ReserveOptions;
  readonly #ttlMs: number;
  readonly #isResumable: boolean;
  #isInDoubt = false;
  #isGone = false;
  #timer?: ReturnType<typeof setTimeout>;
  #reported: Amounts;
  #extendAt = 0;
  #idleAt = 0;

  constructor(
    readonly resender: Resender,
    workspace: string,
    amounts: Amounts,
    options: ReserveOptions,
  ) {
    const { owner = crypto.randomUUID(), firstSentAt = new Date(), ttlMs = 60_000 } = options;
    this.key = options.key ?? newKey(options.subject);
    this.#options = { ...options, key: this.key, owner, firstSentAt };
    [this.#ttlMs, this.#isResumable] = [ttlMs, options.owner !== undefined];
    this.#log = new ScopeLog(workspace, this.key, flatten(Object(amounts)), detailsOf(options));
    this.#tally = new Tally(this.#log);
    this.#reported = this.#tally.totals;
  }

  get expiresAt(): Date {
    return this.#log.expiresAt;
  }

  get decidedAt(): Date {
    return [...this.#log.lines.values()].at(-1)?.decided_at ?? this.#log.admittedAt;
  }

  get logLines(): string[] {
    const tally = this.#tally;
    const due = tally.isDue() && !tally.releases ? [this.#log.unanswered(tally.bill())] : [];
    return [...this.#log.lines.values(), ...due].map((line) => JSON.stringify(line));
  }

  use(meter: string, amount: number): void {
    const { totals, hasEnded } = this.#tally;
    if (hasEnded) {
      throw new Error("the reservation is already settled");
    }
    if (!Object.keys(totals).includes(meter)) {
      throw new RangeError(`${meter} was not reserved`);
    }
    if (!Number.isSafeInteger(amount) || amount < 0) {
      throw new RangeError(`amount must be a whole number from 0, not ${amount}`);
    }
    const total = (totals[meter] ?? 0) + amount;
    if (!Number.isSafeInteger(total)) {
      throw new RangeError(`the total used must be at most ${Number.MAX_SAFE_INTEGER}`);
    }
    [this.#tally.totals, this.#tally.counts] = [{ ...totals, [meter]: total }, true];
    this.#stillWorking();
  }

  async extend(ttlMs: number): Promise<void> {
    const answer = await this.#calls().extend(this.#log.workspace, this.key, ttlMs);
    if (answer.status !== "extended") {
      throw new RefusedError("the hold was not extended", answer);
    }
    this.#stillWorking(ttlMs);
  }

  async run<T>(amounts: Amounts, work: Work<T>, signal?: AbortSignal): Promise<T> {
    const reserving = this.#reserve(amounts);
    try {
      const reserved = await unlessAborted(reserving, signal);
      if (!isOpen(reserved)) {
        const problem = reserved.allowed ? "the hold has already ended" : "nothing was reserved";
        throw new RefusedError(problem, reserved);
      }
    } catch (failure) {
      reserving.then((answer) => this.#leaveUnused(answer)).catch(() => unsettled.delete(this));
      throw failure;
    }
    this.#tally.covered = undefined;
    this.#stillWorking();
    let result: T;
    try {
      result = await work(this);
    } catch (failure) {
      await this.#end(false);
      throw failure;
    }
    await this.#end(true);
    if (!isBilled(this.settlement)) {
      throw new RefusedError("the hold was not settled", this.settlement as Settled);
    }
    return result;
  }

  /** Ends the hold and bills all that is counted. False if an answer did not come in time. */
  async settle(isLastTry = false): Promise<boolean> {
    const tally = this.#tally;
    unsettled.add(this);
    if (this.#isInDoubt) {
      const options = { ...this.#options, finishOnly: true };
      const answer = await this.#calls().reserve(this.#log.workspace, this.#log.reserved, options);
      if (isUndecided(answer) && !isLastTry) {
        return false;
      }
      [this.#isInDoubt, tally.covered] = [false, isOpen(answer) ? undefined : tally.totals];
    }
    const { totals } = tally;
    const answer = tally.isDue(totals) && (await this.#make(totals));
    if (answer && tally.isDue(totals)) {
      if (isUndecided(answer) && !isLastTry) {
        this.#delay(tally.bill(totals), answer.message);
        return false;
      }
      this.#conclude(totals, answer);
    }
    if (!tally.isDue() && (tally.hasEnded || !this.#timer)) {
      unsettled.delete(this);
    }
    return true;
  }

  /** Logs all that is counted and not known to be billed. */
  giveUp(why: string): void {
    if (this.#tally.isDue()) {
      this.#conclude(this.#tally.totals, { ...undecided("unknown", why), key: this.key });
    }
  }

  async #reserve(amounts: Amounts): Promise<Decision> {
    unsettled.add(this);
    let sentAt = performance.now();
    let answer = await this.#calls().reserve(this.#log.workspace, amounts, this.#options);
    this.usage = answer.usage;
    if (isOpen(answer) && answer.replayed && this.#isResumable) {
      const earlier = await this.#report(this.#reported);
      this.#reported = { ...this.#reported, ...billedBy(earlier) };
      this.#tally.totals = this.#tally.covered = this.#reported;
      answer = asOf(answer, earlier);
    }
    // The hold may have expired while its answer was on the way.
    const isLate = () => performance.now() - sentAt >= (this.#ttlMs * 2) / 3;
    for (let tries = 0; tries < MAX_CONFIRMATIONS && isOpen(answer) && isLate(); tries++) {
      sentAt = performance.now();
      answer = asOf(answer, await this.#extend());
    }
    this.#extendAt = sentAt + this.#ttlMs / 3;
    return answer;
  }

  /** The caller's next try, as the same owner, may already be working under the hold. */
  #leaveUnused(reserved: Decision): Promise<void> {
    if (!this.#isResumable) {
      this.#isInDoubt = reserved.status === "unknown" && unsettled.size <= MAX_SCOPES_FOR_FOLLOW_UP;
      this.#tally.covered = isOpen(reserved) ? undefined : this.#tally.totals;
    }
    return this.#end(false, this.#ttlMs);
  }

  #end(succeeded: boolean, resendMs?: number): Promise<void> {
    this.#tally.end(succeeded);
    clearTimeout(this.#timer);
    return this.#settleOrResend(resendMs);
  }

  /** The work is not abandoned, nor will it be within `forMs`. */
  #stillWorking(forMs = 0): void {
    const now = performance.now();
    this.#idleAt = Math.max(this.#idleAt, now + Math.max(forMs, this.#ttlMs, MIN_IDLE_MS));
    if (!this.#timer) {
      this.#lookAt(now + FIRST_REPORT_MS);
    }
  }

  #lookAt(instant: number): void {
    if (!this.#tally.hasEnded) {
      unsettled.add(this);
      const waitMs = Math.min(instant, this.#extendAt) - performance.now();
      this.#timer = unrefTimer(() => this.#look(), waitMs);
    }
  }

  /** Reports and extends. Abandoned work keeps no timer, so that it can be collected. */
  async #look(): Promise<void> {
    const [{ counts, totals }, now] = [this.#tally, performance.now()];
    if (counts && now >= this.#idleAt) {
      [this.#timer, this.#extendAt] = [undefined, Number.POSITIVE_INFINITY];
      return this.#settleOrResend();
    }
    const hasNews = sumOf(beyond(totals, this.#reported)) > 0 && !this.#isGone;
    if (hasNews || now >= this.#extendAt) {
      // A silent node must leave time to ask another before the hold expires.
      const withinMs = Math.max(this.#ttlMs / 3, 250);
      const answer = await (hasNews ? this.#report(totals, withinMs) : this.#extend(withinMs));
      this.#reported = isUndecided(answer) ? this.#reported : totals;
      const hasEnded = answer.status === "expired" || answer.status === "conflict";
      this.#extendAt = hasEnded ? Number.POSITIVE_INFINITY : now + this.#ttlMs / 3;
    }
    this.#lookAt(now + REPORT_MS);
  }

  /** It waits for one timeout, and then leaves the bill to the background. */
  async #settleOrResend(forMs = 3_600_000): Promise<void> {
    if (!(await this.settle())) {
      void resendInRounds(forMs, (isLastTry) => this.settle(isLastTry));
    }
  }

  /** Every call of the scope passes here. None takes longer than `withinMs`. */
  #calls(withinMs?: number): Calls {
    const ask = async (call: Call): Promise<AnyAnswer> => {
      const first = await this.resender.send(call, withinMs);
      // Only the reserve admits work, so an unseen copy of a later call hides nothing.
      const answer = call.op === "reserve" && !this.#isInDoubt ? first : (first.cause ?? first);
      this.#log.heard(call, answer as Decision);
      const capped = answer.status === "no_limit" && withoutMeter(call, answer as Rejected);
      return capped ? ask(capped) : answer;
    };
    return new Calls(ask);
  }

  #extend(withinMs?: number): Promise<Extension> {
    return this.#calls(withinMs).extend(this.#log.workspace, this.key, this.#ttlMs);
  }

  #report(totals: Amounts, withinMs?: number): Promise<Settled> {
    const options = { ttlMs: this.#ttlMs };
    return this.#calls(withinMs).report(this.#log.workspace, this.key, totals, options);
  }

  #send({ call, workspace, key, amounts, firstSentAt }: Bill): Promise<Settled> {
    const { includeUsage } = this.#options;
    const options = { includeUsage, firstSentAt: new Date(firstSentAt) };
    if (this.#tally.releases) {
      return this.#calls().release(workspace, key, options);
    }
    return call === "record"
      ? this.#calls().record(workspace, amounts, { ...options, ...this.#log.details, key })
      : this.#calls().report(workspace, key, amounts, { ...options, final: true });
  }

  /** A restore may yet bring back a hold that is gone, so each try asks the hold first. */
  async #make(totals: Amounts): Promise<Settled> {
    const answer = await this.#send(this.#tally.bill(totals));
    if (
      (answer.status === "not_found" || answer.status === "conflict") &&
      answer.key === this.key
    ) {
      const firstKey = await recordKey(this.key);
      // A restored cluster may lack the hold. But a try that timed out may be in its backup.
      this.#isGone ||= answer.hold ? answer.hold === "released" : !this.delayed;
      if (this.#isGone && this.#tally.isDue(totals)) {
        const key = this.#tally.nextRecordKey ?? firstKey;
        return this.#send({ ...this.#tally.bill(totals), call: "record", key });
      }
    }
    return answer;
  }

  /** Logs it at once, since a process can end unannounced. */
  #delay(bill: Bill, cause: string): void {
    if (
      !this.delayed ||
      (this.#tally.hasEnded && sumOf(bill.amounts) !== sumOf(this.delayed.amounts))
    ) {
      this.delayed = bill;
      logUnbilled("resending", bill, cause);
    }
    const message = `the bill is resent for an hour or until the client closes: ${cause}`;
    this.settlement = { ...undecided("unknown", message), key: bill.key };
  }

  #conclude(totals: Amounts, answer: Settled): void {
    if (isUndecided(answer) && !this.#tally.releases) {
      const bill = this.#tally.bill(totals);
      this.#log.lines.set(bill.key, this.#log.unanswered(bill));
    }
    this.delayed = undefined;
    this.settlement = isUndecided(answer) ? { ...answer, status: "unknown" } : answer;
    this.usage = answer.usage;
    const lost = this.#tally.conclude(totals, answer);
    if (lost) {
      this.unbilled.push(lost);
      logUnbilled("gave up on", lost, isBilled(answer) ? "a meter had lost its limit" : answer);
    }
  }
}

/** A replayed reservation is `allowed` even if its hold has ended, so check both. */
function isOpen(reserved: Decision): boolean {
  return reserved.status === "allowed" && reserved.hold === "open";
}

function asOf(reserved: Decision, later: Extension | Settled): Decision {
  if (later.status === "reported" || later.status === "expired") {
    return { ...reserved, hold: "hold" in later ? later.hold : "expired" } as Decision;
  }
  return later.status === "extended" ? reserved : ({ ...later, allowed: false } as Decision);
}
