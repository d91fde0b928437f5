import { amountOf, beyond, exceeds, highest, mapAmounts } from "./amounts.js";
import type { Amounts, Decision, Extension, Rejected } from "./answers.js";
import { type Prices, priced } from "./prices.js";
import { isBilled } from "./replies.js";
import type { Call } from "./request.js";
import type { Settled } from "./reservation.js";
import { billedBy, RECORD_PREFIX, type ScopeLog, wasReleased } from "./scope-log.js";
import { type Bill, sumOf } from "./unbilled.js";

/** The cluster may forget a key a day after its hold ends, and a bill is resent for an hour. */
export const KEY_MS = 23 * 3_600_000;

/** The key under which work is recorded if the hold of `key` was released or is missing. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return RECORD_PREFIX + Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** What one call of a model adds to its scope. */
export interface CallShare {
  counted: Amounts;
  estimated: Amounts;
  /** The part of the estimate that its usage cannot fall below. */
  least: Amounts;
}

export const NO_SHARE: CallShare = { counted: {}, estimated: {}, least: {} };

/** A scope's bill is a final report. Once the hold is gone or its key is old, the rest is recorded. */
export class Tally {
  exact: Amounts;
  /** What a bill carries: the exact totals, and no less than an earlier bill did. */
  totals: Amounts;
  /** Whether the hold must be released first, since its reports are above the bill. */
  takesBack = false;
  /** How often estimates have gone into a bill. */
  adoptions = 0;
  /** The totals that have been billed or given up on. None while an open hold needs its bill. */
  covered?: Amounts;
  counts = false;
  hasEnded = false;
  releases = false;
  /** The highest totals that a report has carried, and that the cluster is known to have. */
  sent: Amounts;
  #stored: Amounts = {};
  #seenOpenAt = Date.now();
  /** A record is under way, and its key can take no other totals. */
  #pinned?: { totals: Amounts; nextKey: string };
  #nextRecordKey?: string;
  #firstSentAt?: string;

  /** The caller's estimates are totals. Those of models' calls come on top. */
  #estimates?: Amounts;
  #ofCalls: Amounts = {};
  #leastOfCalls: Amounts = {};
  #adopted?: Amounts;
  #holdHasEnded = false;

  constructor(
    private readonly log: ScopeLog,
    private readonly prices?: Prices,
  ) {
    this.exact = this.totals = this.covered = this.sent = mapAmounts(log.reserved, () => 0);
  }

  /** The machine may have been suspended since `askedAt`, with the answer unread. */
  heard(answer: Decision | Extension | Settled, askedAt: number): void {
    if (("hold" in answer && answer.hold === "open") || answer.status === "extended") {
      this.#seenOpenAt = Math.max(this.#seenOpenAt, askedAt);
    } else if (
      ("hold" in answer && answer.hold) ||
      ["expired", "not_found"].includes(answer.status)
    ) {
      this.#holdHasEnded = true;
    }
    if (answer.status === "reported") {
      this.#stored = highest(answer.amounts, this.#stored);
    } else if (wasReleased(answer)) {
      this.#stored = {};
    }
  }

  /** Exact totals, which never fall. */
  count(totals: Amounts, keepsEstimates = false): void {
    this.#check(totals);
    this.#setExact(highest(this.exact, totals));
    if (this.#estimates && !keepsEstimates) {
      const rest = (all: Amounts) =>
        mapAmounts(all, (n, it) => (Object.hasOwn(totals, it) ? 0 : n));
      this.#estimates = rest(this.#estimates);
      [this.#ofCalls, this.#leastOfCalls] = [rest(this.#ofCalls), rest(this.#leastOfCalls)];
    }
  }

  estimate(totals: Amounts): void {
    this.#check(totals);
    [this.#estimates, this.counts] = [{ ...this.#estimates, ...totals }, true];
  }

  revise(old: CallShare, next: CallShare): void {
    const exact = replacing(this.exact, old.counted, next.counted);
    const ofCalls = replacing(this.#ofCalls, old.estimated, next.estimated);
    const sum = (_: number, meter: string) => amountOf(exact, meter) + amountOf(ofCalls, meter);
    this.#check(mapAmounts({ ...next.counted, ...ofCalls }, sum));
    this.#leastOfCalls = replacing(this.#leastOfCalls, old.least, next.least);
    this.#ofCalls = ofCalls;
    this.#estimates ??= {};
    this.#setExact(exact);
  }

  #setExact(totals: Amounts): void {
    [this.exact, this.counts] = [priced(this.prices, totals), true];
    this.totals = this.#adopted ? highest(this.exact, this.#adopted) : this.exact;
  }

  estimated(): Amounts {
    return this.#estimates
      ? this.#with(highest(this.exact, this.#estimates), this.#ofCalls)
      : this.totals;
  }

  #with(totals: Amounts, more: Amounts): Amounts {
    return highest(priced(this.prices, replacing(totals, {}, more)), this.#adopted ?? {});
  }

  /** For a bill, which nothing can lower. So estimates wait until no usage can come. */
  adopt(estimatesToo: boolean): void {
    this.totals = this.#adopted = estimatesToo ? this.estimated() : this.totals;
    this.adoptions += Number(estimatesToo);
  }

  /** Whether it has estimates, and an open hold on which a usage could replace them. */
  mayGetUsage(): boolean {
    return this.#estimates !== undefined && this.#canTakeBack();
  }

  #canTakeBack(): boolean {
    return !this.covered && !this.hasEnded && !this.#holdHasEnded;
  }

  /** An open hold may expire, so it gets no more than any usage will be. */
  forReport(): Amounts {
    return this.mayGetUsage() ? this.#with(this.exact, this.#leastOfCalls) : this.totals;
  }

  beginReport(): Amounts {
    const totals = this.forReport();
    this.sent = highest(this.sent, totals);
    return totals;
  }

  #check(totals: Amounts): void {
    if (this.hasEnded) {
      throw new Error("the reservation is already settled");
    }
    for (const [meter, total] of Object.entries(totals)) {
      if (!Object.hasOwn(this.totals, meter)) {
        throw new RangeError(`${meter} was not reserved`);
      }
      if (!Number.isSafeInteger(total)) {
        throw new RangeError(`the total used must be at most ${Number.MAX_SAFE_INTEGER}`);
      }
      if (meter === this.prices?.meter) {
        throw new RangeError(`${meter} follows from the prices`);
      }
    }
    this.prices?.cost(highest(this.estimated(), totals));
  }

  end(succeeded: boolean): void {
    this.adopt(true);
    this.takesBack = this.#canTakeBack() && exceeds(this.sent, this.totals);
    if (this.takesBack) {
      this.log.loweredTo = this.totals;
    }
    if (succeeded && !this.counts) {
      this.totals = this.exact = this.log.reserved;
    }
    this.releases = !succeeded && !this.counts;
    this.hasEnded = true;
  }

  isDue(totals = this.totals): boolean {
    return !this.covered || sumOf(beyond(totals, this.covered)) > 0;
  }

  /** Whether these totals would be billed even if the process were killed. */
  isSafe(totals: Amounts): boolean {
    return !exceeds(totals, highest(this.covered ?? mapAmounts(totals, () => 0), this.#stored));
  }

  /** Whether new work needs a bill, since a running report could not keep it safe. */
  billsAtOnce(): boolean {
    return Boolean(this.#nextRecordKey || this.#pinned) || this.#keyIsOld();
  }

  /** Those of the next bill. It leaves an old key, unless a report on that is in doubt. */
  nextTotals(): Amounts {
    if (this.#keyIsOld() && !this.#nextRecordKey && !this.#pinned) {
      const known = { ...this.#stored, ...highest(this.covered ?? {}, this.#stored) };
      const isInDoubt = sumOf(beyond(this.sent, known)) > 0;
      if (!isInDoubt && sumOf(beyond(this.totals, known)) > 0) {
        [this.covered, this.#firstSentAt] = [known, undefined];
        this.#nextRecordKey = crypto.randomUUID();
      }
    }
    return this.#pinned?.totals ?? this.totals;
  }

  due(): Bill[] {
    const totals = this.nextTotals();
    if (!this.isDue(totals)) {
      return [];
    }
    const [bill, amounts] = [this.bill(totals), beyond(this.totals, totals)];
    return this.#pinned && sumOf(amounts) > 0
      ? [bill, { ...bill, call: "record", key: this.#pinned.nextKey, amounts }]
      : [bill];
  }

  beginBill(): [Amounts, Bill] {
    const totals = this.nextTotals();
    if (this.#nextRecordKey) {
      return this.beginRecord(totals, this.#nextRecordKey);
    }
    this.sent = highest(this.sent, totals);
    return [totals, this.bill(totals)];
  }

  beginRecord(totals: Amounts, firstKey: string): [Amounts, Bill] {
    this.#pinned ??= { totals, nextKey: crypto.randomUUID() };
    const key = this.#nextRecordKey ?? firstKey;
    return [this.#pinned.totals, { ...this.bill(this.#pinned.totals), call: "record", key }];
  }

  bill(totals: Amounts): Bill {
    const { workspace, key, expiresAt, details } = this.log;
    // After a long suspension, the key may have been billed at its expiry and forgotten.
    const isStale = this.counts && !this.#nextRecordKey && Date.now() - +expiresAt > 3_600_000;
    this.#firstSentAt ??= new Date(isStale ? expiresAt : Date.now()).toISOString();
    const firstSentAt = this.#firstSentAt;
    const report: Bill = {
      call: "report",
      workspace,
      key,
      amounts: totals,
      firstSentAt,
      ...details,
    };
    return this.#nextRecordKey && this.covered
      ? {
          ...report,
          call: "record",
          key: this.#nextRecordKey,
          amounts: beyond(totals, this.covered),
        }
      : report;
  }

  /** Gives the bill for whatever was not billed. */
  conclude(totals: Amounts, answer: Settled): Bill | undefined {
    let bill = this.bill(totals);
    const rest = beyond(bill.amounts, billedBy(answer));
    if (isBilled(answer) && answer.key !== this.log.key) {
      const amounts = Object.fromEntries(Object.entries(rest).filter(([, n]) => n > 0));
      bill = { ...bill, call: "record", key: crypto.randomUUID(), amounts };
    }
    this.covered = totals;
    if (this.#pinned || this.#nextRecordKey) {
      this.#nextRecordKey = this.#pinned?.nextKey ?? crypto.randomUUID();
      this.#pinned = this.#firstSentAt = undefined;
    }
    return sumOf(rest) > 0 ? bill : undefined;
  }

  /** By the wall clock, which also runs while the machine is suspended. */
  #keyIsOld(): boolean {
    return this.counts && Date.now() - this.#seenOpenAt > KEY_MS;
  }
}

function replacing(sums: Amounts, old: Amounts, next: Amounts): Amounts {
  return mapAmounts({ ...sums, ...next }, (_, meter) =>
    Math.max(0, amountOf(sums, meter) + amountOf(next, meter) - amountOf(old, meter)),
  );
}

/** After `no_limit`, if other meters have work. A report must still name them all. */
export function withoutMeter(call: Call, { meter = "" }: Rejected): Call | undefined {
  const { [meter]: left, ...others } = (call.body?.amounts ?? {}) as Amounts;
  const amounts = call.op === "report" ? { ...others, [meter]: 0 } : others;
  const isWorthSending =
    (call.op === "report" || call.op === "record") && left !== amounts[meter] && sumOf(others) > 0;
  return isWorthSending ? { ...call, body: { ...call.body, amounts } } : undefined;
}
