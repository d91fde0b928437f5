import type { Amounts, Rejected } from "./answers.js";
import { isBilled } from "./replies.js";
import type { Call } from "./request.js";
import type { Settled } from "./reservation.js";
import { billedBy, type ScopeLog } from "./scope-log.js";
import { type Bill, sumOf } from "./unbilled.js";

export const RECORD_PREFIX = "record:";

/** The key under which work is recorded if the hold of `key` was released or is missing. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return RECORD_PREFIX + Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** A scope's bill is a final report. Once a record has stood in for one, the rest is recorded too. */
export class Tally {
  totals: Amounts;
  /** The totals that have been billed or given up on. None while an open hold needs its bill. */
  covered?: Amounts;
  counts = false;
  hasEnded = false;
  releases = false;
  nextRecordKey?: string;
  #firstSentAt?: string;

  constructor(private readonly log: ScopeLog) {
    this.totals = this.covered = mapAmounts(log.reserved, () => 0);
  }

  end(succeeded: boolean): void {
    if (succeeded && !this.counts) {
      this.totals = mapAmounts(this.log.reserved, (n, meter) =>
        Math.max(n, this.totals[meter] ?? 0),
      );
    }
    this.releases = !succeeded && !this.counts && sumOf(this.totals) === 0;
    this.hasEnded = true;
  }

  isDue(totals = this.totals): boolean {
    return !this.covered || sumOf(beyond(totals, this.covered)) > 0;
  }

  bill(totals = this.totals): Bill {
    const { workspace, key, expiresAt, details } = this.log;
    // After a long suspension, the key may have been billed at its expiry and forgotten.
    const isStale = this.counts && Date.now() - +expiresAt > 3_600_000;
    this.#firstSentAt ??= (isStale ? expiresAt : new Date()).toISOString();
    const firstSentAt = this.#firstSentAt;
    const report: Bill = {
      call: "report",
      workspace,
      key,
      amounts: totals,
      firstSentAt,
      ...details,
    };
    return this.nextRecordKey && this.covered
      ? {
          ...report,
          call: "record",
          key: this.nextRecordKey,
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
    this.nextRecordKey = bill.call === "record" ? crypto.randomUUID() : undefined;
    return sumOf(rest) > 0 ? bill : undefined;
  }
}

/** After `no_limit`, if other meters have work. A report must still name them all. */
export function withoutMeter(call: Call, { meter = "" }: Rejected): Call | undefined {
  const { [meter]: left, ...others } = (call.body?.amounts ?? {}) as Amounts;
  const amounts = call.op === "report" ? { ...others, [meter]: 0 } : others;
  const isWorthSending = call.op !== "reserve" && left !== amounts[meter] && sumOf(others) > 0;
  return isWorthSending ? { ...call, body: { ...call.body, amounts } } : undefined;
}

export function beyond(totals: Amounts, known: Amounts): Amounts {
  // A meter may be called `constructor`, which every object inherits.
  return mapAmounts(totals, (n, meter) => Math.max(0, n - (Number(known[meter]) || 0)));
}

function mapAmounts(amounts: Amounts, change: (amount: number, meter: string) => number): Amounts {
  return Object.fromEntries(Object.entries(amounts).map(([meter, n]) => [meter, change(n, meter)]));
}
