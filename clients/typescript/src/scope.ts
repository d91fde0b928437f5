import type { Amounts, Decision, Extension, Usage } from "./answers.js";
import type { Calls } from "./calls.js";
import type { ReserveOptions } from "./options.js";
import { isBilled, isUndecided, undecided } from "./replies.js";
import { flatten } from "./request.js";
import { resendInRounds } from "./resend-round.js";
import { RefusedError, type Reservation, type Settled, type Work } from "./reservation.js";
import { unlessAborted, unrefTimer } from "./runtime.js";
import { ScopeLog } from "./scope-log.js";
import { exceeds, recordKey, Tally, withoutMeter } from "./tally.js";
import { type Bill, type DatedBill, logUnbilled, sumOf, unsettled } from "./unbilled.js";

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
  delayed?: DatedBill;
  unbilled: DatedBill[] = [];
  readonly #tally: Tally;
  readonly #log = new ScopeLog();
  readonly #options: ReserveOptions;
  readonly #ttlMs: number;
  readonly #isResumable: boolean;
  #phase: "reserving" | "in doubt" | "held" | "none" = "reserving";
  #timer?: ReturnType<typeof setTimeout>;
  #reported: Amounts;
  #extendAt = 0;
  #idleAt = 0;

  /** @param calls gives calls that take no longer than that */
  constructor(
    readonly calls: (withinMs?: number) => Calls,
    workspace: string,
    amounts: Amounts,
    options: ReserveOptions,
  ) {
    const { owner = crypto.randomUUID(), firstSentAt = new Date(), ttlMs = 60_000 } = options;
    this.key = options.key ?? crypto.randomUUID();
    this.#options = { ...options, key: this.key, owner, firstSentAt };
    [this.#ttlMs, this.#isResumable] = [ttlMs, options.owner !== undefined];
    this.#tally = new Tally(workspace, this.key, flatten(Object(amounts)));
    this.#reported = this.#tally.totals();
  }

  get expiresAt(): Date {
    return this.#tally.expiresAt;
  }

  get decidedAt(): Date {
    return [...this.#log.lines.values()].at(-1)?.decided_at ?? this.#log.admittedAt;
  }

  get logLines(): string[] {
    const due = !this.#tally.releases() && this.#due();
    const unanswered = due ? [this.#log.lineOf(this.#tally.toSend(due))] : [];
    return [...this.#log.lines.values(), ...unanswered].map((line) => JSON.stringify(line));
  }

  use(meter: string, amount: number): void {
    const { reserved, used, earlier, succeeded } = this.#tally;
    if (succeeded !== undefined) {
      throw new Error("the reservation is already settled");
    }
    if (!Object.keys(reserved).includes(meter)) {
      throw new RangeError(`${meter} was not reserved`);
    }
    if (!Number.isSafeInteger(amount) || amount < 0) {
      throw new RangeError(`amount must be a whole number from 0, not ${amount}`);
    }
    const total = (used.get(meter) ?? 0) + amount;
    if (!Number.isSafeInteger(total + (earlier.get(meter) ?? 0))) {
      throw new RangeError(`the total used must be at most ${Number.MAX_SAFE_INTEGER}`);
    }
    used.set(meter, total);
    this.#stillWorking();
  }

  async extend(ttlMs: number): Promise<void> {
    const answer = await this.#extend(undefined, ttlMs);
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
    this.#phase = "held";
    this.#stillWorking();
    let result: T;
    try {
      result = await work(this);
      this.#tally.succeeded = true;
    } finally {
      this.#tally.succeeded ??= false;
      clearTimeout(this.#timer);
      await this.#settleOrResend();
    }
    if (!isBilled(this.settlement)) {
      throw new RefusedError("the hold was not settled", this.settlement as Settled);
    }
    return result;
  }

  /** Ends the hold and bills all that is counted. False if an answer did not come in time. */
  async settle(isLastTry = false): Promise<boolean> {
    const tally = this.#tally;
    unsettled.add(this);
    if (this.#phase === "in doubt") {
      const options = { ...this.#options, finishOnly: true };
      const answer = await this.calls().reserve(tally.workspace, tally.reserved, options);
      if (isUndecided(causeOf(answer)) && !isLastTry) {
        return false;
      }
      this.#phase = isOpen(answer) ? "held" : "none";
    }
    const bill = this.#due();
    const outcome = bill && (await this.#make(bill));
    if (outcome && tally.isDue(bill.amounts)) {
      if (isUndecided(outcome[0]) && !isLastTry) {
        this.#delay(tally.toLog(bill), outcome[0].message);
        return false;
      }
      this.#conclude(bill, ...outcome);
    }
    if (!this.#due() && (tally.succeeded !== undefined || !this.#timer)) {
      unsettled.delete(this);
    }
    return true;
  }

  /** Logs all that is counted and not known to be billed. */
  giveUp(why: string): void {
    const bill = this.#due();
    if (bill) {
      this.#conclude(bill, { ...undecided("unknown", why), key: bill.key });
    }
  }

  #due(): DatedBill | undefined {
    return this.#phase === "held" && this.#tally.isDue() ? this.#tally.bill() : undefined;
  }

  async #reserve(amounts: Amounts): Promise<Decision> {
    unsettled.add(this);
    let sentAt = performance.now();
    let answer = await this.calls().reserve(this.#tally.workspace, amounts, this.#options);
    this.usage = answer.usage;
    if (answer.status === "allowed") {
      this.#log.admittedAt = new Date(answer.decided_at);
      this.#tally.expiresAt = new Date(`${answer.expires_at}`);
    }
    if (isOpen(answer) && answer.replayed && this.#isResumable) {
      const earlier = await this.#report();
      this.#reported = { ...this.#reported, ...(earlier.status === "reported" && earlier.amounts) };
      this.#tally.earlier = new Map(Object.entries(this.#reported));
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
  async #leaveUnused(reserved: Decision): Promise<void> {
    const followsUp = reserved.status === "unknown" && unsettled.size <= MAX_SCOPES_FOR_FOLLOW_UP;
    const phase = isOpen(reserved) ? "held" : followsUp ? "in doubt" : "none";
    [this.#phase, this.#tally.succeeded] = [this.#isResumable ? "none" : phase, false];
    await this.#settleOrResend(this.#ttlMs);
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
    if (this.#tally.succeeded === undefined) {
      unsettled.add(this);
      const waitMs = Math.min(instant, this.#extendAt) - performance.now();
      this.#timer = unrefTimer(() => this.#look(), waitMs);
    }
  }

  /** Reports and extends. Abandoned work keeps no timer, so that it can be collected. */
  async #look(): Promise<void> {
    const [tally, now] = [this.#tally, performance.now()];
    if (tally.used.size > 0 && now >= this.#idleAt) {
      [this.#timer, this.#extendAt] = [undefined, Number.POSITIVE_INFINITY];
      return this.#settleOrResend();
    }
    const hasNews = exceeds(tally.totals(), this.#reported) && !tally.recordKey;
    if (hasNews || now >= this.#extendAt) {
      // A silent node must leave time to ask another before the hold expires.
      const withinMs = Math.max(this.#ttlMs / 3, 250);
      const { status } = await (hasNews ? this.#report(withinMs) : this.#extend(withinMs));
      const hasEnded = status === "expired" || status === "conflict";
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

  async #extend(withinMs?: number, ttlMs = this.#ttlMs): Promise<Extension> {
    const { workspace, key } = this.#tally;
    return this.#extended(await this.calls(withinMs).extend(workspace, key, ttlMs));
  }

  #extended<Answer extends object>(answer: Answer): Answer {
    if ("expires_at" in answer && Date.parse(`${answer.expires_at}`) > +this.expiresAt) {
      this.#tally.expiresAt = new Date(`${answer.expires_at}`);
    }
    return answer;
  }

  async #report(withinMs?: number): Promise<Settled> {
    const { workspace, key } = this.#tally;
    const bill: Bill = { call: "report", workspace, key, amounts: this.#tally.totals() };
    return (await this.#send(bill, withinMs))[0];
  }

  /** Also gives the bill as it was last sent, without meters that have lost their limit. */
  async #send<B extends Bill>(bill: B, withinMs?: number): Promise<[Settled, B]> {
    const releases = bill.firstSentAt && this.#tally.releases();
    const first = this.#extended(causeOf(await this.#call(this.calls(withinMs), bill)));
    const capped = first.status === "no_limit" && withoutMeter(bill, first.meter);
    const [answer, sent] = capped ? await this.#send(capped, withinMs) : [first, bill];
    if (releases && (isBilled(answer) || isUndecided(answer))) {
      this.#log.released({ ...bill, amounts: this.#tally.reserved });
    } else if (isBilled(answer) && (bill.call === "record" || !this.#tally.recordKey)) {
      this.#log.add(sent, answer);
    }
    this.#reported = isUndecided(answer) ? this.#reported : bill.amounts;
    return [answer, sent];
  }

  /** Only a final bill has a time. */
  #call(calls: Calls, { call, workspace, key, amounts, firstSentAt }: Bill): Promise<Settled> {
    if (firstSentAt === undefined) {
      return calls.report(workspace, key, amounts, { ttlMs: this.#ttlMs });
    }
    const { includeUsage } = this.#options;
    const options = { includeUsage, firstSentAt: new Date(firstSentAt) };
    if (this.#tally.releases()) {
      return calls.release(workspace, key, options);
    }
    return call === "record"
      ? calls.record(workspace, amounts, { ...options, key })
      : calls.report(workspace, key, amounts, { ...options, final: true });
  }

  async #make(bill: DatedBill): Promise<[Settled, DatedBill]> {
    const tally = this.#tally;
    const [answer, sent] = await this.#send(tally.toSend(bill));
    // A restored cluster may lack the hold. But a try that timed out may be in its backup.
    const isRefused = answer.status === "not_found" || answer.status === "conflict";
    const isGone = isRefused && (answer.hold ? answer.hold === "released" : !this.delayed);
    if (!isGone || sent.call === "record" || tally.releases() || !tally.isDue(bill.amounts)) {
      return [answer, sent];
    }
    const key = await recordKey(this.key);
    if (tally.recordKey === undefined) {
      tally.recordKey = key;
      this.#log.released({ ...bill, amounts: tally.reserved });
    }
    return this.#send(tally.toSend(bill));
  }

  /** Logs it at once, since a process can end unannounced. */
  #delay(bill: DatedBill, cause: string): void {
    const hasEnded = this.#tally.succeeded !== undefined;
    if (!this.delayed || (hasEnded && sumOf(bill) !== sumOf(this.delayed))) {
      this.delayed = bill;
      logUnbilled("resending", bill, cause);
    }
    const message = `the bill is resent for an hour or until the client closes: ${cause}`;
    this.settlement = { ...undecided("unknown", message), key: bill.key };
  }

  #conclude(bill: DatedBill, answer: Settled, sent = this.#tally.toSend(bill)): void {
    if (isUndecided(answer) && !this.#tally.releases()) {
      this.#log.add(sent);
    }
    this.delayed = undefined;
    this.settlement = isUndecided(answer) ? { ...answer, status: "unknown" } : answer;
    this.usage = answer.usage;
    const lost = this.#tally.conclude(bill, isBilled(answer) ? sent.amounts : undefined);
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

/** These calls bill once however often they are sent, so an unseen copy hides nothing. */
function causeOf<Answer extends Settled | Decision>(answer: Answer): Answer {
  return "cause" in answer ? ({ ...answer.cause, key: answer.key } as Answer) : answer;
}
