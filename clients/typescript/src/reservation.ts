import type { Amounts, Decision, Extension, Settlement } from "./answers.js";

/** A scoped reservation could not start, be extended or be settled. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    problem: string,
    readonly answer: Decision | Extension | Settlement,
  ) {
    super(`${problem}: ${JSON.stringify(answer)}`);
  }
}

/** The calls that a hold makes about itself. */
export interface HoldCalls {
  extend(ttlMs: number): Promise<Extension>;
  commit(amounts?: Amounts): Promise<Settlement>;
  release(): Promise<Settlement>;
}

/**
 * An open hold. When the work ends, whatever was recorded with `use` is committed. If nothing was,
 * work that succeeded commits the whole hold, and work that threw releases it.
 */
export class Reservation {
  readonly key: string;
  expiresAt: Date;
  /** After the work: the commit, with any `shortfall`, or the release. */
  settlement?: Settlement;
  readonly #calls: HoldCalls;
  readonly #meters: string[];
  readonly #used = new Map<string, number>();
  #ended = false;

  private constructor(reserved: Decision, amounts: Amounts, calls: HoldCalls) {
    if (reserved.status !== "allowed") {
      throw new RefusedError("nothing was reserved", reserved);
    }
    // A replayed reservation is allowed even when its hold is long gone.
    if (reserved.hold !== "open") {
      throw new RefusedError("the hold has already ended", reserved);
    }
    this.key = reserved.key;
    this.expiresAt = new Date(`${reserved.expires_at}`);
    this.#meters = Object.keys(amounts);
    this.#calls = calls;
  }

  static async run<T>(
    reserved: Decision,
    amounts: Amounts,
    calls: HoldCalls,
    work: (hold: Reservation) => T | Promise<T>,
  ): Promise<T> {
    const hold = new Reservation(reserved, amounts, calls);
    let result: T;
    try {
      result = await work(hold);
    } catch (failure) {
      await hold.#settle(false);
      throw failure;
    }
    const settlement = await hold.#settle(true);
    if (settlement.status !== "committed") {
      throw new RefusedError("the hold was not settled", settlement);
    }
    return result;
  }

  /** Adds to what will be committed. Nothing is sent yet. */
  use(meter: string, amount: number): void {
    if (this.#ended) {
      throw new Error("the reservation is already settled");
    }
    if (!this.#meters.includes(meter)) {
      throw new RangeError(`${meter} was not reserved`);
    }
    if (!Number.isSafeInteger(amount) || amount < 0) {
      throw new RangeError(`amount must be a whole number from 0, not ${amount}`);
    }
    this.#used.set(meter, (this.#used.get(meter) ?? 0) + amount);
  }

  /** Keeps the hold for `ttlMs` from now, or throws `RefusedError`. */
  async extend(ttlMs: number): Promise<void> {
    const answer = await this.#calls.extend(ttlMs);
    if (answer.status !== "extended") {
      throw new RefusedError("the hold was not extended", answer);
    }
    this.expiresAt = new Date(answer.expires_at);
  }

  async #settle(succeeded: boolean): Promise<Settlement> {
    this.#ended = true;
    if (this.#used.size > 0) {
      const used = this.#meters.map((meter) => [meter, this.#used.get(meter) ?? 0]);
      this.settlement = await this.#calls.commit(Object.fromEntries(used));
    } else {
      this.settlement = await (succeeded ? this.#calls.commit() : this.#calls.release());
    }
    return this.settlement;
  }
}
