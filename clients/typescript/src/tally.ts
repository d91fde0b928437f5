import type { Amounts } from "./answers.js";
import { type Bill, type DatedBill, sumOf } from "./unbilled.js";

export const RECORD_PREFIX = "record:";

/** The key under which work is recorded if the hold of `key` was released or is missing. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return RECORD_PREFIX + Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** What a scope's work has used. Its bill is a final report, or a record if the hold is gone. */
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
  /** The totals that have been billed or given up on, and those that records have billed. */
  #covered?: Amounts;
  #recorded?: Amounts;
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
    const hasWork = this.used.size > 0 || [...this.earlier.values()].some(Boolean);
    return this.succeeded === false && !hasWork && !this.recordKey;
  }

  isDue(totals = this.totals()): boolean {
    return exceeds(totals, this.#covered);
  }

  bill(): DatedBill {
    // After a long suspension, the key may have been billed at its expiry and forgotten.
    const isStale = this.used.size > 0 && Date.now() - +this.expiresAt > 3_600_000;
    this.#firstSentAt ??= (isStale ? this.expiresAt : new Date()).toISOString();
    const [{ workspace, key }, firstSentAt] = [this, this.#firstSentAt];
    return { call: "report", workspace, key, amounts: this.totals(), firstSentAt };
  }

  toSend(bill: DatedBill): DatedBill {
    const amounts = mapAmounts(bill.amounts, (n, meter) => n - (this.#recorded?.[meter] ?? 0));
    return this.recordKey ? { ...bill, call: "record", key: this.recordKey, amounts } : bill;
  }

  /** A hold that seemed missing may come back with a restore, so it must be asked first. */
  toLog(bill: DatedBill): DatedBill {
    return this.#recorded ? this.toSend(bill) : bill;
  }

  /** Gives the bill for whatever was not billed. */
  conclude(bill: DatedBill, billed?: Amounts): DatedBill | undefined {
    const lost = this.toLog(bill);
    const rest = Object.entries(lost.amounts).filter(([meter, n]) => n && n !== billed?.[meter]);
    this.#covered = bill.amounts;
    if (this.recordKey && (billed || this.#recorded)) {
      [this.#recorded, this.recordKey] = [bill.amounts, crypto.randomUUID()];
    }
    if (rest.length > 0 && this.recordKey && billed) {
      return { ...this.toSend(bill), key: crypto.randomUUID(), amounts: Object.fromEntries(rest) };
    }
    return rest.length > 0 ? lost : undefined;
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
