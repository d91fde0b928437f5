import type { Amounts } from "./answers.js";
import { type Bill, type DatedBill, sumOf } from "./unbilled.js";

export const RECORD_PREFIX = "record:";

/** The key under which work is recorded if the hold of `key` was released or is missing. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return RECORD_PREFIX + Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** What a scope's work has used. Its bill is a final report, or records once the hold is gone. */
export class Tally {
  /** Empty unless the work counts. */
  readonly used = new Map<string, number>();
  /** What a resumed hold's last user had reported. */
  earlier = new Map<string, number>();
  /** Undefined until the work ends. */
  succeeded?: boolean;
  expiresAt = new Date(0);
  /** Set once the hold is found gone. */
  recordKey?: string;
  /** The totals that have been billed or given up on, or that `#records` will bill. */
  #covered?: Amounts;
  #records: DatedBill[] = [];
  #firstSentAt?: string;

  constructor(
    readonly workspace: string,
    readonly key: string,
    readonly reserved: Amounts,
  ) {}

  totals(): Amounts {
    const isWhole = this.succeeded && this.used.size === 0;
    return mapAmounts(this.reserved, (held, meter) => {
      const earlier = this.earlier.get(meter) ?? 0;
      return isWhole ? Math.max(held, earlier) : earlier + (this.used.get(meter) ?? 0);
    });
  }

  releases(): boolean {
    const hasWork =
      this.used.size > 0 || this.recordKey || [...this.earlier.values()].some(Boolean);
    return this.succeeded === false && !hasWork;
  }

  due(): DatedBill[] {
    const [totals, covered] = [this.totals(), this.#covered];
    if (exceeds(totals, covered)) {
      if (!this.recordKey) {
        return [this.#bill("report", this.key, totals)];
      }
      const rest = mapAmounts(totals, (total, meter) => total - (covered?.[meter] ?? 0));
      this.#records = [...this.#records, this.#bill("record", crypto.randomUUID(), rest)];
      this.#covered = totals;
    }
    return this.#records;
  }

  isDue(bill: DatedBill): boolean {
    return this.recordKey ? this.#records.includes(bill) : exceeds(bill.amounts, this.#covered);
  }

  turnToRecords({ amounts }: DatedBill, key: string): void {
    this.#records = [this.#bill("record", key, amounts)];
    [this.recordKey, this.#covered] = [key, amounts];
  }

  /** Gives the bill for whatever was not billed. */
  conclude(bill: DatedBill, billed?: Amounts): DatedBill | undefined {
    this.#records = this.#records.filter((each) => each !== bill);
    this.#covered = this.recordKey ? this.#covered : bill.amounts;
    const rest = Object.entries(bill.amounts).filter(([meter, n]) => n && n !== billed?.[meter]);
    if (rest.length > 0 && billed && this.recordKey) {
      return { ...bill, key: crypto.randomUUID(), amounts: Object.fromEntries(rest) };
    }
    return rest.length > 0 ? this.forCaller(bill) : undefined;
  }

  /** A hold that seemed missing may come back with a restore, so it must be asked first. */
  forCaller(bill: DatedBill): DatedBill {
    return bill.key === this.recordKey ? { ...bill, call: "report", key: this.key } : bill;
  }

  #bill(call: DatedBill["call"], key: string, amounts: Amounts): DatedBill {
    // After a long suspension, the key may have been billed at its expiry and forgotten.
    const isStale = this.used.size > 0 && Date.now() - +this.expiresAt > 3_600_000;
    this.#firstSentAt ??= (isStale ? this.expiresAt : new Date()).toISOString();
    return { call, workspace: this.workspace, key, amounts, firstSentAt: this.#firstSentAt };
  }
}

/** After `no_limit`, if other meters have work. A report must still name them all. */
export function withoutMeter<B extends Bill>(bill: B, uncapped?: string): B | undefined {
  const others = Object.entries(bill.amounts).filter(([meter]) => meter !== uncapped);
  const zeros = bill.call === "report" && mapAmounts(bill.amounts, () => 0);
  const capped = { ...bill, amounts: { ...zeros, ...Object.fromEntries(others) } };
  return sumOf(capped) > 0 && JSON.stringify(capped) !== JSON.stringify(bill) ? capped : undefined;
}

export function exceeds(totals: Amounts, known?: Amounts): boolean {
  return Object.entries(totals).some(([meter, total]) => total > (known?.[meter] ?? -1));
}

function mapAmounts(amounts: Amounts, change: (amount: number, meter: string) => number): Amounts {
  return Object.fromEntries(Object.entries(amounts).map(([meter, n]) => [meter, change(n, meter)]));
}
