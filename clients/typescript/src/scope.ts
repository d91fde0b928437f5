import { amountOf, beyond, checkedAmounts, exceeds, highest } from "./amounts.js";
import type { Amounts, Check, Decision, Extension, Rejected, Usage } from "./answers.js";
import { Calls } from "./calls.js";
import { refusalBehind } from "./doubt.js";
import type { KeptBill } from "./kept-bill.js";
import { keptOpen, type Source } from "./kept-open.js";
import { problemWith } from "./names.js";
import type { ReserveOptions } from "./options.js";
import type { Prices } from "./prices.js";
import { type AnyAnswer, isBilled, isUndecided, undecided } from "./replies.js";
import { type Call, flatten, newKey } from "./request.js";
import { resendInRounds } from "./resend-round.js";
import type { Resender } from "./resender.js";
import { RefusedError, type Reservation, type Settled, type Work } from "./reservation.js";
import { Room } from "./room.js";
import { unlessAborted, unrefTimer } from "./runtime.js";
import { detailsOf, ScopeLog, wasReleased } from "./scope-log.js";
import type { Spool } from "./spool.js";
import { type CallShare, recordKey, Tally, withoutMeter } from "./tally.js";
import { type Bill, logUnbilled, sumOf, unsettled, watchOwnSignals } from "./unbilled.js";

/**
 * Work that counts is stopped once it is silent for this long, or a time to live. A promise that
 * will never settle cannot be told from one that waits for a model, so this is as long as one may need.
 */
const SILENCE_MS = 900_000;
/** A kill may lose a second of work, of which some is slack for a copy, a late timer and the way. */
const REPORT_MS = 700;
/** While this many reserves in doubt are followed up, the hold of a further one is left to expire. */
const MAX_FOLLOW_UPS = 10_000;
/** If these are all slow, the time to live is shorter than a round trip. */
const MAX_CONFIRMATIONS = 3;

/** With a spool, totals go there if the cluster has not confirmed them so soon after they were sent. */
const GUARD_MS = 200;
/** The spool takes over a final report that has had no answer for this long. */
const SPOOLED_BILL_MS = 1_000;

const GROWTH_MS = 10_000;
const LATE_REFUSAL_MS = 10_000;

/** The work may start unchecked after that wait. */
export interface Fallback {
  spool: Spool;
  waitMs: number;
}

/** The scopes that have yet to learn whether their reserve made a hold. */
const followingUp = new Set<Scope>();

/** The life of a scope's hold. A report carries totals, so any of these steps may overlap. */
export class Scope implements Reservation {
  readonly key: string;
  usage?: Usage[];
  settlement?: Settled;
  /** The bills that are being resent, as they were logged. */
  delayed?: Bill[];
  unbilled: Bill[] = [];
  unchecked = false;
  readonly #fallback?: Fallback;
  readonly #room: Room;
  /** The work, and each stream that it has returned. */
  #parts = 1;
  #hasStreams = false;
  /** The totals in the spool, until the cluster has them. */
  #spooled?: Amounts;
  #isSpooled = false;
  #isAbandoned = false;
  #outlastsClient = false;
  readonly #log: ScopeLog;
  readonly #tally: Tally;
  readonly #options: ReserveOptions;
  readonly #ttlMs: number;
  readonly #stop = new AbortController();
  #isGone = false;
  #timer?: ReturnType<typeof setTimeout>;
  #reported: Amounts;
  #extendAt = 0;
  #idleAt = 0;
  /** When the newest running report or extension left, until it ends. */
  #askedAt?: number;
  #asked: Amounts = {};
  /** Whether the last look would have extended the hold, but for that call. */
  #owesExtension = false;

  constructor(
    readonly resender: Resender,
    workspace: string,
    amounts: Amounts,
    options: ReserveOptions,
    {
      fallback,
      prices,
      steps = {},
    }: { fallback?: Fallback; prices?: Prices; steps?: Amounts } = {},
  ) {
    const { firstSentAt = new Date(), ttlMs = 60_000 } = options;
    // The cluster bills a hold's highest total, so no other scope may ever get this one.
    const owner = crypto.randomUUID();
    this.key = options.key ?? newKey(options.subject);
    this.#options = { ...options, key: this.key, owner, firstSentAt };
    this.#ttlMs = ttlMs;
    this.#log = new ScopeLog(workspace, this.key, flatten(Object(amounts)), detailsOf(options));
    this.#tally = new Tally(this.#log, prices);
    this.#reported = this.#tally.totals;
    this.#room = new Room(this.#log.reserved, steps, prices);
    this.#fallback = fallback;
  }

  get signal(): AbortSignal {
    return this.#stop.signal;
  }

  get expiresAt(): Date {
    return this.#log.expiresAt;
  }

  get decidedAt(): Date {
    return [...this.#log.lines.values()].at(-1)?.decided_at ?? this.#log.admittedAt;
  }

  get logLines(): string[] {
    return this.#log.text(this.#tally.releases ? [] : this.#tally.due());
  }

  get totals(): Amounts {
    return { ...this.#tally.exact };
  }

  get hasEnded(): boolean {
    return this.#tally.hasEnded;
  }

  get adoptions(): number {
    return this.#tally.adoptions;
  }

  /** Whether a closed client has left estimates, which one final report can bill. */
  get leavesEstimates(): boolean {
    const tally = this.#tally;
    const isPlain =
      !this.unchecked && !tally.billsAtOnce() && !exceeds(tally.sent, tally.estimated());
    return (
      this.#outlastsClient &&
      (tally.mayGetUsage() || this.#hasEstimates) &&
      isPlain &&
      this.resender.destinations.length > 0
    );
  }

  get #hasEstimates(): boolean {
    return exceeds(this.#tally.estimated(), this.#tally.totals);
  }

  /** They wait for the exit, also those of a model that begins to answer after the close. */
  #watchEstimates(): void {
    if (this.#outlastsClient && this.#hasEstimates) {
      watchOwnSignals();
    }
  }

  get estimated(): Amounts {
    return { ...this.#tally.estimated() };
  }

  use(meter: string, amount: number): void {
    if (!Number.isSafeInteger(amount) || amount < 0) {
      throw new RangeError(`amount must be a whole number from 0, not ${amount}`);
    }
    this.#tally.count({ [meter]: amountOf(this.#tally.exact, meter) + amount }, true);
    this.#goOn();
  }

  estimate(totals: Amounts): void {
    this.#tally.estimate(checkedAmounts("totals", totals));
    this.#goOn();
  }

  set(totals: Amounts): void {
    this.#tally.count(checkedAmounts("totals", totals));
    this.#stillWorking();
    this.#countAgainstCap();
  }

  revise(old: CallShare, next: CallShare, makesRoom: boolean): void {
    this.#tally.revise(old, next);
    this.#stillWorking();
    if (makesRoom) {
      this.#makeRoom();
    } else {
      this.#countAgainstCap();
    }
  }

  /** Resolves once there is room for all the work so far. */
  async room(): Promise<void> {
    this.#makeRoom();
    await this.#awaitGrowth();
  }

  async #awaitGrowth(): Promise<void> {
    this.#stillWorking();
    while (this.#room.growth && this.#room.isShort()) {
      await this.#room.growth;
    }
    this.signal.throwIfAborted();
  }

  until<T>(stream: Source<T>, each?: (chunk: T) => unknown): ReadableStream<T> {
    const kept = this.pace(stream, each, async (succeeded) => {
      if (--this.#parts === 0 && !this.#tally.hasEnded) {
        await this.#end(succeeded);
      }
    });
    this.#parts++;
    return kept;
  }

  pace<T>(
    stream: Source<T>,
    each?: (chunk: T) => unknown,
    end = async (_succeeded: boolean) => {},
  ): ReadableStream<T> {
    if (this.#tally.hasEnded) {
      throw new Error("the reservation is already settled");
    }
    this.#hasStreams = true;
    return keptOpen(stream, each, { signal: this.signal, room: () => this.#awaitGrowth(), end });
  }

  #goOn(): void {
    this.#stillWorking();
    this.#makeRoom();
    this.signal.throwIfAborted();
  }

  /** Grows the hold, or for unchecked work its share of the cap. Otherwise the work stops. */
  #makeRoom(): void {
    const room = this.#room;
    room.need = this.#tally.estimated();
    if (this.signal.aborted || this.#tally.hasEnded) {
      this.#countAgainstCap();
      return;
    }
    const wanted = !this.unchecked && room.wanted();
    if (wanted) {
      room.growth = this.#grow(wanted);
    } else if (this.unchecked && exceeds(room.need, room.size)) {
      if (this.#takesFromCap(room.need)) {
        room.size = highest(room.size, room.need);
      } else {
        const why = "the cluster is away, and this process may do no more unchecked work";
        this.#stop.abort(
          new RefusedError("the work must stop", { ...undecided("busy", why), key: this.key }),
        );
        this.#countAgainstCap();
      }
    }
  }

  /** Work that is done counts against the cap even if it must not be stopped. */
  #countAgainstCap(): void {
    if (this.unchecked && !this.#tally.hasEnded) {
      this.#room.size = highest(this.#room.size, this.#tally.estimated());
      this.#fallback?.spool.allowance.raiseTo(this.key, this.#room.size);
    }
  }

  #takesFromCap(size: Amounts): boolean {
    const spool = this.#fallback?.spool;
    if (!spool || spool.denials.isClosed(this.#log.workspace, this.#log.details)) {
      return false;
    }
    return spool.allowance.take(this.key, beyond(size, this.#room.size));
  }

  async #askForRoom(hold: Amounts, withinMs: number): Promise<Settled | Check> {
    const [{ workspace, details }, totals] = [this.#log, this.#tally.beginReport()];
    const calls = this.#calls(withinMs);
    const answer = await calls.report(workspace, this.key, totals, { ttlMs: this.#ttlMs, hold });
    if (answer.status !== "reported" || answer.hold === "open" || this.#tally.hasEnded) {
      return answer;
    }
    // Nothing is held any more, and that report is billed. The limits still say if more fits.
    const { subject, member } = details;
    return calls.check(workspace, beyond(hold, totals), { subject, member });
  }

  async #grow(hold: Amounts): Promise<void> {
    const [tally, deadline] = [this.#tally, performance.now() + GROWTH_MS];
    const waitMs = Math.min(this.#fallback?.waitMs ?? GROWTH_MS, GROWTH_MS);
    const isAway = () => isUndecided(answer) && !tally.hasEnded;
    const hasRoom = () =>
      answer.status === "reported"
        ? answer.grown
        : answer.status === "allowed" || (isAway() && this.#takesFromCap(hold));
    let answer = await this.#askForRoom(hold, waitMs);
    let hasGrown = hasRoom();
    if (!hasGrown && isAway() && waitMs < GROWTH_MS && performance.now() < deadline) {
      answer = await this.#askForRoom(hold, deadline - performance.now());
      hasGrown = hasRoom();
    }
    if (!hasGrown && this.#room.isShort() && !tally.hasEnded) {
      this.#stop.abort(new RefusedError("the work must stop, since its hold cannot grow", answer));
    }
    this.#room.endGrowth(hasGrown ? hold : undefined);
    this.#makeRoom();
  }

  async extend(ttlMs: number): Promise<void> {
    const answer =
      !this.unchecked && (await this.#calls().extend(this.#log.workspace, this.key, ttlMs));
    if (answer && answer.status !== "extended") {
      throw new RefusedError("the hold was not extended", answer);
    }
    this.#stillWorking(ttlMs);
  }

  async run<T>(amounts: Amounts, work: Work<T>, signal?: AbortSignal): Promise<T> {
    const reserving = this.#reserve(amounts);
    try {
      const reserved = await unlessAborted(reserving, signal);
      if (!isOpen(reserved) && !(await this.#startUnchecked(reserved))) {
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
    if (--this.#parts > 0) {
      return result;
    }
    await this.#end(true);
    if (!isBilled(this.settlement) && !this.#isSpooled) {
      throw new RefusedError("the hold was not settled", this.settlement as Settled);
    }
    return result;
  }

  /** For a client that closes. A usage may yet come, so estimates wait for it or for the exit. */
  async makeLastBill(): Promise<unknown> {
    const [tally, spool] = [this.#tally, this.#fallback?.spool];
    this.#outlastsClient = true;
    this.#watchEstimates();
    if (this.#isAbandoned || !tally.mayGetUsage()) {
      return this.settle(true);
    }
    const answer = this.unchecked
      ? undecided("unknown", "the spool did not take it")
      : await this.#report(tally.beginReport(), this.#calls(spool && SPOOLED_BILL_MS));
    if (tally.hasEnded || !(isBilled(answer) || isUndecided(answer))) {
      return this.settle(true);
    }
    const { totals } = tally;
    if (isUndecided(answer) && !(await this.#keepRunning(totals)) && sumOf(totals) > 0) {
      this.#gaveUpOn(this.#billFor(totals), answer);
    }
    return undefined;
  }

  /** For `process.exit()`, as a batch takes it. */
  reportAtExit() {
    this.#tally.adopt(true);
    const [, { workspace, key, amounts, firstSentAt }] = this.#tally.beginBill();
    return { op: "report", workspace, key, amounts, final: true, first_sent_at: firstSentAt };
  }

  heardAtExit(answer?: AnyAnswer): void {
    if (answer?.status === "committed") {
      this.#conclude(this.#tally.totals, answer as Settled);
    }
  }

  /** No usage can come any more. */
  settleAtExit(): Promise<boolean> {
    this.#tally.adopt(true);
    return this.settle(true);
  }

  /** Ends the hold and bills all that is counted. False if an answer did not come in time. */
  async settle(isLastTry = false): Promise<boolean> {
    const tally = this.#tally;
    unsettled.add(this);
    if (followingUp.has(this)) {
      const options = { ...this.#options, finishOnly: true };
      const answer = await this.#calls().reserve(this.#log.workspace, this.#log.reserved, options);
      if (isUndecided(answer) && !isLastTry) {
        return false;
      }
      followingUp.delete(this);
      tally.covered = isOpen(answer) ? undefined : tally.totals;
    }
    tally.adopt(this.#isAbandoned);
    for (const counted = tally.totals; tally.isDue(counted); ) {
      if (this.#fallback && tally.bill(tally.nextTotals()).call === "report") {
        await this.#billOrSpool(this.#fallback.spool);
        continue;
      }
      const [totals, answer] = await this.#makeBill();
      if (tally.isDue(totals)) {
        if (isUndecided(answer) && !isLastTry) {
          this.#delay(tally.bill(totals), answer.message);
          return false;
        }
        this.#conclude(totals, answer);
      }
    }
    if (!tally.isDue() && (tally.hasEnded || !this.#timer)) {
      unsettled.delete(this);
    }
    return true;
  }

  /** Logs all that is counted and not known to be billed. */
  giveUp(why: string): void {
    const tally = this.#tally;
    tally.adopt(true);
    for (const { call, key } of tally.due()) {
      if (this.#fallback && call === "report") {
        void this.#leaveToSpool(this.#fallback.spool, tally.totals);
      } else {
        this.#conclude(this.#tally.nextTotals(), { ...undecided("unknown", why), key });
      }
    }
  }

  async #startUnchecked(reserved: AnyAnswer): Promise<boolean> {
    const [spool, { workspace, reserved: amounts, details }] = [this.#fallback?.spool, this.#log];
    if (!spool || !isUndecided(reserved) || refusalBehind(reserved)) {
      return false;
    }
    const message = problemWith(workspace, amounts, { ...this.#options, ...details });
    if (message) {
      throw new RefusedError("nothing was reserved", { status: "invalid", message, key: this.key });
    }
    if (spool.denials.isClosed(workspace, details)) {
      return false;
    }
    this.#log.recordKey = await recordKey(this.key);
    this.unchecked = spool.allowance.take(this.key, this.#room.size);
    if (this.unchecked) {
      [this.#extendAt, this.#log.admittedAt] = [Number.POSITIVE_INFINITY, new Date()];
      // A refusal closes the customer, however late it comes.
      const late = new Calls((call) => this.resender.send(call, LATE_REFUSAL_MS));
      void late.reserve(workspace, amounts, this.#options);
    }
    return this.unchecked;
  }

  async #billOrSpool(spool: Spool): Promise<void> {
    const [totals, bill] = this.#tally.beginBill();
    if (!this.unchecked) {
      const guard = this.#guard(totals);
      let answer = await this.#send(bill, SPOOLED_BILL_MS);
      if (this.#log.loweredTo && wasReleased(answer)) {
        // The spool of a client that has closed would keep it, on a healthy cluster too.
        answer = await this.#send(this.#log.asRecord(bill), SPOOLED_BILL_MS);
      }
      clearTimeout(guard);
      if (isBilled(answer) && this.#tally.isDue(totals)) {
        this.#conclude(totals, answer);
        spool.drop(this.key);
        spool.allowance.giveBack(this.key);
      }
    }
    if (this.#tally.isDue(totals)) {
      await this.#leaveToSpool(spool, this.#tally.totals);
    }
  }

  #billFor(totals: Amounts): Bill {
    const bill = this.#tally.bill(totals);
    return this.unchecked ? this.#log.asRecord(bill) : bill;
  }

  #leaveToSpool(spool: Spool, totals: Amounts): Promise<void> {
    const bill = this.#billFor(totals);
    if (this.unchecked) {
      // Work that goes on takes from the cap anew.
      spool.allowance.resize(this.key, totals);
      this.#room.size = totals;
    } else if (this.#tally.hasEnded || this.#isAbandoned) {
      spool.allowance.lowerTo(this.key, totals);
    }
    if (sumOf(totals) > 0) {
      this.#log.lines.set(bill.key, this.#log.unanswered(bill));
    }
    [this.#tally.covered, this.#isSpooled, this.#spooled] = [totals, true, undefined];
    const message = "the spool has the bill, and will settle it";
    this.settlement = { ...undecided("unknown", message), key: bill.key };
    return spool.takeOver(this.#kept(totals), bill);
  }

  #guard(totals: Amounts): ReturnType<typeof setTimeout> | undefined {
    return this.#fallback && unrefTimer(() => this.#keepUnlessSafe(totals), GUARD_MS);
  }

  #keepUnlessSafe(totals: Amounts): void {
    if (!this.#tally.isSafe(totals) && exceeds(this.#tally.totals, this.#spooled ?? {})) {
      void this.#keepRunning(this.#tally.totals);
    }
  }

  #keepRunning(totals: Amounts): boolean | Promise<boolean> {
    this.#spooled = totals;
    const kept = { ...this.#kept(totals), running: true };
    return this.#fallback?.spool.keep(kept) ?? false;
  }

  #kept(amounts: Amounts): KeptBill {
    const { workspace, key, details } = this.#log;
    const began_at = (this.#options.firstSentAt as Date).toISOString();
    return {
      workspace,
      key,
      amounts,
      began_at,
      unchecked: this.unchecked || this.#tally.releases || this.#tally.takesBack,
      ...details,
    };
  }

  async #reserve(amounts: Amounts): Promise<Decision> {
    unsettled.add(this);
    let sentAt = performance.now();
    let answer = await this.#calls(this.#fallback?.waitMs).reserve(
      this.#log.workspace,
      amounts,
      this.#options,
    );
    this.usage = answer.usage;
    // The hold may have expired while its answer was on the way.
    const isLate = () => performance.now() - sentAt >= (this.#ttlMs * 2) / 3;
    for (let tries = 0; tries < MAX_CONFIRMATIONS && isOpen(answer) && isLate(); tries++) {
      sentAt = performance.now();
      answer = asOf(answer, await this.#extend());
    }
    this.#extendAt = sentAt + this.#ttlMs / 3;
    return answer;
  }

  #leaveUnused(reserved: Decision): Promise<void> {
    if (reserved.status === "unknown" && followingUp.size < MAX_FOLLOW_UPS) {
      followingUp.add(this);
    }
    this.#tally.covered = isOpen(reserved) ? undefined : this.#tally.totals;
    return this.#end(false, this.#ttlMs);
  }

  #end(succeeded: boolean, resendMs?: number): Promise<void> {
    if (this.unchecked) {
      // Only a bill after the end gives back the whole share of the cap.
      this.#tally.covered = undefined;
    }
    this.#tally.end(succeeded);
    if (this.#hasStreams) {
      this.#stop.abort();
    }
    clearTimeout(this.#timer);
    if (this.#timer && !this.#tally.releases) {
      this.#extendUntilSettled(this.#extendAt);
    }
    return this.#settleOrResend(resendMs).finally(() => clearTimeout(this.#timer));
  }

  /** The final report may wait at a silent node for longer than the hold has left. */
  #extendUntilSettled(extendAt: number): void {
    const look = () => {
      const now = performance.now();
      if (now >= extendAt) {
        const isWanted = () => this.settlement === undefined;
        const send = (call: Call) => this.resender.send(call, this.#extensionMs, isWanted);
        void this.#extend(new Calls(send));
      }
      this.#extendUntilSettled(now >= extendAt ? now + this.#extensionMs : extendAt);
    };
    this.#timer = unrefTimer(look, Math.min(REPORT_MS, extendAt - performance.now()));
  }

  /** A silent node must leave time to ask another before the hold expires. */
  get #extensionMs(): number {
    return Math.max(this.#ttlMs / 3, 250);
  }

  /** The work is not abandoned, nor will it be within `forMs`. */
  #stillWorking(forMs = 0): void {
    this.#watchEstimates();
    const now = performance.now();
    this.#idleAt = Math.max(this.#idleAt, now + Math.max(forMs, this.#ttlMs, SILENCE_MS));
    if (!this.#timer) {
      this.#lookAt(Math.min(now + REPORT_MS, this.#extendAt));
    }
  }

  #lookAt(instant: number): void {
    if (!this.#tally.hasEnded) {
      unsettled.add(this);
      this.#timer = unrefTimer(() => this.#look(), instant - performance.now());
    }
  }

  /** Reports and extends. Abandoned work keeps no timer, so that it can be collected. */
  async #look(): Promise<void> {
    const [{ counts, totals }, now] = [this.#tally, performance.now()];
    this.#isAbandoned ||= counts && now >= this.#idleAt;
    if (this.#isAbandoned) {
      [this.#timer, this.#extendAt] = [undefined, Number.POSITIVE_INFINITY];
      const message = "it counted nothing for too long; all that it counted is billed";
      const answer = { status: "expired", message, key: this.key } as Extension;
      this.#stop.abort(new RefusedError("the work must stop", answer));
      return this.#settleOrResend();
    }
    if (this.unchecked) {
      this.#keepUnlessSafe(totals);
    } else if (sumOf(beyond(totals, this.#reported)) === 0 || !this.#tally.billsAtOnce()) {
      void this.#reportOrExtend(this.#tally.forReport(), now);
    } else if (!this.delayed) {
      this.#extendAt = Number.POSITIVE_INFINITY;
      await this.#settleOrResend();
    }
    const extendAt = this.#extendAt > now ? this.#extendAt : now + this.#ttlMs / 3;
    this.#lookAt(Math.min(now + REPORT_MS, extendAt));
  }

  /** Newer totals wait for no answer, which may be lost. Their report replaces that call. */
  async #reportOrExtend(totals: Amounts, now: number): Promise<void> {
    const hasNews = sumOf(beyond(totals, this.#reported)) > 0;
    const isNeeded =
      this.#askedAt === undefined
        ? hasNews || now >= this.#extendAt
        : exceeds(totals, this.#asked) && now - this.#askedAt > REPORT_MS / 2;
    this.#owesExtension = !isNeeded && now >= this.#extendAt;
    if (!isNeeded) {
      return;
    }
    [this.#askedAt, this.#asked] = [now, this.#tally.beginReport()];
    this.#guard(this.#tally.totals);
    const isWanted = () => this.#askedAt === now && !this.#tally.hasEnded;
    const calls = this.#calls(this.#extensionMs, isWanted);
    const ask = () => (hasNews ? this.#report(totals, calls) : this.#extend(calls));
    let answer = await ask();
    while (isUndecided(answer) && this.#owesExtension && isWanted()) {
      this.#owesExtension = false;
      answer = await ask();
    }
    if (this.#askedAt === now) {
      this.#askedAt = undefined;
      if (!isUndecided(answer)) {
        const hasEnded = answer.status === "expired" || answer.status === "conflict";
        this.#reported = totals;
        this.#extendAt = hasEnded ? Number.POSITIVE_INFINITY : now + this.#ttlMs / 3;
      }
    }
  }

  /** It waits for one timeout, and then leaves the bill to the background. */
  async #settleOrResend(forMs = 3_600_000): Promise<void> {
    if (!(await this.settle())) {
      void resendInRounds(forMs, (isLastTry) => this.settle(isLastTry));
    }
  }

  /** Every call of the scope passes here. None takes longer than `withinMs`. */
  #calls(withinMs?: number, isWanted?: () => boolean): Calls {
    const ask = async (call: Call): Promise<AnyAnswer> => {
      const askedAt = Date.now();
      const first = await (withinMs && !isWanted
        ? this.resender.sendWithin(call, withinMs)
        : this.resender.send(call, withinMs, isWanted));
      // Only the reserve admits work, so an unseen copy of a later call hides nothing.
      const answer =
        call.op === "reserve" && !followingUp.has(this) ? first : (first.cause ?? first);
      this.#log.heard(call, answer as Decision);
      this.#tally.heard(answer as Decision, askedAt);
      if (this.#spooled && this.#tally.isSafe(this.#spooled)) {
        this.#fallback?.spool.drop(this.key);
        this.#spooled = undefined;
      }
      const capped = answer.status === "no_limit" && withoutMeter(call, answer as Rejected);
      return capped ? ask(capped) : answer;
    };
    return new Calls(ask);
  }

  #extend(calls = this.#calls()): Promise<Extension> {
    return calls.extend(this.#log.workspace, this.key, this.#ttlMs);
  }

  #report(totals: Amounts, calls: Calls): Promise<Settled> {
    const options = { ttlMs: this.#ttlMs };
    return calls.report(this.#log.workspace, this.key, totals, options);
  }

  async #send(
    { call, workspace, key, amounts, firstSentAt }: Bill,
    withinMs?: number,
  ): Promise<Settled> {
    if (this.#tally.takesBack) {
      // The log must not hear of it, since the hold may yet be billed.
      const unlogged = new Calls((it) => this.resender.sendWithin(it, withinMs ?? Infinity));
      this.#log.recordKey = await recordKey(this.key);
      const answer = await unlogged.release(workspace, key);
      if (isUndecided(answer) && !refusalBehind(answer)) {
        return answer;
      }
      this.#tally.takesBack = false;
    }
    const calls = this.#calls(withinMs);
    const { includeUsage } = this.#options;
    const options = { includeUsage, firstSentAt: new Date(firstSentAt) };
    if (this.#tally.releases) {
      return calls.release(workspace, key, options);
    }
    return call === "record"
      ? calls.record(workspace, amounts, { ...options, ...this.#log.details, key })
      : calls.report(workspace, key, amounts, { ...options, final: true });
  }

  /** A restore may yet bring back a hold that is gone, so each try asks the hold first. */
  async #makeBill(): Promise<[Amounts, Settled]> {
    const [totals, bill] = this.#tally.beginBill();
    const answer = await this.#send(bill);
    if (
      (answer.status === "not_found" || answer.status === "conflict") &&
      answer.key === this.key
    ) {
      const firstKey = await recordKey(this.key);
      // A restored cluster may lack the hold. But a try that timed out may be in its backup.
      this.#isGone ||= answer.hold ? wasReleased(answer) : !this.delayed;
      if (this.#isGone && !this.#tally.releases && this.#tally.isDue(totals)) {
        const [recorded, record] = this.#tally.beginRecord(totals, firstKey);
        return [recorded, await this.#send(record)];
      }
    }
    return [totals, answer];
  }

  /** Logs it at once, since a process can end unannounced. */
  #delay(bill: Bill, cause: string): void {
    const logged = (this.delayed ?? []).map((each) => JSON.stringify(each));
    this.delayed = this.#tally.hasEnded ? this.#tally.due() : (this.delayed ?? [bill]);
    for (const each of this.delayed.filter((each) => !logged.includes(JSON.stringify(each)))) {
      logUnbilled("resending", each, cause);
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
      this.#gaveUpOn(lost, isBilled(answer) ? "a meter had lost its limit" : answer);
    }
  }

  #gaveUpOn(bill: Bill, cause: unknown): void {
    this.unbilled.push(bill);
    logUnbilled("gave up on", bill, cause);
  }
}

/** A replayed reservation is `allowed` even if its hold has ended, so check both. */
function isOpen(reserved: Decision): boolean {
  return reserved.status === "allowed" && reserved.hold === "open";
}

function asOf(reserved: Decision, later: Extension): Decision {
  if (later.status === "expired") {
    return { ...reserved, hold: "expired" } as Decision;
  }
  // `busy` would say that nothing is held.
  const status = isUndecided(later) ? "unknown" : later.status;
  return status === "extended" ? reserved : ({ ...later, status, allowed: false } as Decision);
}
