import type { Amounts, Recording, Settlement } from "./answers.js";
import { ScopeLog } from "./scope-log.js";
import { type DatedBill, hasWork } from "./unbilled.js";

export const RECORD_PREFIX = "record:";

export type Settled = Settlement | Recording;

/** The key under which work is recorded once the hold of `key` has ended. */
export async function recordKey(key: string): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return RECORD_PREFIX + Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function isBilled(answer: Settled | undefined): boolean {
  return answer?.status === "committed" || answer?.status === "released";
}

/** What a scope's work has used, and the bills for it, one at a time. */
export class Tally {
  readonly used = new Map<string, number>();
  readonly log: ScopeLog;
  key = "";
  hasBegun = false;
  /** Undefined until the work ends. */
  succeeded?: boolean;
  /** The bill to send, less any meter that has lost its limit. Empty amounts are a release. */
  underWay?: DatedBill;
  readonly #workspace: string;
  #whole?: DatedBill;
  #billed?: Amounts;
  /** The next record keys, each derived from the key before it. An exit cannot wait for a hash. */
  readonly #spareKeys: string[] = [];
  #lastKey?: string;
  #restKey?: string;

  constructor(
    workspace: string,
    readonly reserved: Amounts,
  ) {
    this.#workspace = workspace;
    this.log = new ScopeLog(reserved);
  }

  /** Later work gets its key now, beyond any that a call under way may take. */
  logLines(): string[] {
    if (this.#billed && (this.hasRest() || this.succeeded === undefined)) {
      this.#restKey ??= this.#spareKeys.pop();
    }
    if (this.#billed && this.hasRest()) {
      this.log.sent(this.#billForRest(this.#restKey));
    }
    return this.log.lines();
  }

  hasRest(): boolean {
    return hasWork(this.#rest());
  }

  /** Must come before `begin`. Work that has ended, and needs only its commit, takes no hash. */
  async prepare(): Promise<void> {
    if (this.succeeded === undefined || this.#billed) {
      await this.#stockKeys();
    }
  }

  /** Puts all that is due into a bill. */
  begin(): void {
    this.#whole = this.#send(this.#billForRest(this.#billed && (this.#restKey ?? this.#takeKey())));
    this.#restKey = undefined;
    this.#billed = this.#due();
  }

  /** Takes a bill's last answer, after which another may be under way. Gives what is lost. */
  async conclude(answer: Settled): Promise<DatedBill | undefined> {
    const [sent, whole] = [this.underWay as DatedBill, this.#whole as DatedBill];
    if (!isBilled(answer)) {
      await this.#stockKeys();
    }
    if (sent.call === "commit" && findsHoldGone(answer)) {
      this.log.billedNothing(sent.key);
      const record = this.#newBill("record", this.#takeKey(), sent.amounts);
      // A restore may have lost the key of an earlier try, and kept its usage.
      const { firstSentAt } = findsHoldMissing(answer) ? sent : record;
      this.#whole = this.#send({ ...record, firstSentAt });
      return undefined;
    }
    const capped = withoutUncappedMeter(sent.amounts, answer);
    if (sent.call === "record" && hasWork(capped)) {
      // Under the same key, so that at most one of the two is ever billed.
      this.#send({ ...sent, amounts: capped });
      return undefined;
    }
    this.underWay = this.#whole = undefined;
    this.log.answered(sent.key, answer);
    if (isBilled(answer)) {
      const amounts = only(whole.amounts, (meter) => !Object.hasOwn(sent.amounts, meter));
      return hasWork(amounts) ? this.#newBill("record", this.#takeKey(), amounts) : undefined;
    }
    if (sent.call === "commit") {
      // Whoever makes this commit later may need its record key.
      this.#takeKey();
    }
    return hasWork(whole.amounts) ? whole : undefined;
  }

  /** The bills for all that is counted and not known to be billed. */
  owed(): DatedBill[] {
    const spareKey = this.#restKey ?? this.#spareKeys[this.#whole?.call === "commit" ? 1 : 0];
    const next = this.#billForRest(this.#billed && spareKey);
    return [this.#whole ?? [], next].flat().filter(({ amounts }) => hasWork(amounts));
  }

  #send(bill: DatedBill): DatedBill {
    this.underWay = bill;
    this.log.sent(bill);
    return bill;
  }

  /** Without a record key, it is the hold's commit. */
  #billForRest(key: string | undefined): DatedBill {
    return this.#newBill(key === undefined ? "commit" : "record", key ?? this.key, this.#rest());
  }

  #newBill(call: DatedBill["call"], key: string, amounts: Amounts): DatedBill {
    const firstSentAt = new Date().toISOString();
    return { call, workspace: this.#workspace, key, amounts, firstSentAt };
  }

  /** Enough for a bill, the record that may replace or follow it, and the work after that. */
  async #stockKeys(): Promise<void> {
    while (this.#spareKeys.length < 3) {
      this.#lastKey = await recordKey(this.#lastKey ?? this.key);
      this.#spareKeys.push(this.#lastKey);
    }
  }

  #takeKey(): string {
    return this.#spareKeys.shift() as string;
  }

  #due(): Amounts {
    if (this.used.size === 0) {
      return this.succeeded ? this.reserved : {};
    }
    return Object.fromEntries(
      Object.keys(this.reserved).map((meter) => [meter, this.used.get(meter) ?? 0]),
    );
  }

  /** What is due beyond the bills made so far. */
  #rest(): Amounts {
    const billed = new Map(Object.entries(this.#billed ?? {}));
    const due = Object.entries(this.#due());
    return Object.fromEntries(due.map(([meter, all]) => [meter, all - (billed.get(meter) ?? 0)]));
  }
}

/** A restored cluster may lack the hold, and may since have voided or denied its key. */
export function findsHoldMissing(answer: Settled): boolean {
  return answer.status === "not_found" || (answer.status === "conflict" && !answer.hold);
}

function findsHoldGone(answer: Settled): boolean {
  const isReleased = answer.status === "conflict" && answer.hold === "released";
  return isReleased || answer.status === "expired" || findsHoldMissing(answer);
}

/** The message of `no_limit` ends with the meter's name. Empty after any other answer. */
function withoutUncappedMeter(amounts: Amounts, answer: Settled): Amounts {
  const uncapped = answer.status === "no_limit" ? `${answer.message.split(" ").at(-1)}` : "";
  return Object.hasOwn(amounts, uncapped) ? only(amounts, (meter) => meter !== uncapped) : {};
}

function only(amounts: Amounts, keeps: (meter: string) => boolean): Amounts {
  return Object.fromEntries(Object.entries(amounts).filter(([meter]) => keeps(meter)));
}
