import type { Decision, Extension, Usage } from "./answers.js";
import { type HoldKeeper, isOpen } from "./hold-keeper.js";
import { isBilled, type Settled } from "./tally.js";

/** A scoped reservation could not start, be extended or be settled. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    problem: string,
    readonly answer: Decision | Extension | Settled,
  ) {
    super(`${problem}: ${JSON.stringify(answer)}`);
  }
}

/**
 * An open hold, which extends itself. When the work ends, what `use` added up is committed.
 * Without `use`, work that succeeded commits the whole hold, and work that threw releases it.
 * Work that has counted and then falls silent for a minute, or its time to live if longer, is
 * settled as abandoned. If it goes on after all, the rest is recorded.
 */
export class Reservation {
  readonly #keeper: HoldKeeper;

  private constructor(keeper: HoldKeeper) {
    this.#keeper = keeper;
  }

  static async run<T>(
    keeper: HoldKeeper,
    signal: AbortSignal | undefined,
    work: (hold: Reservation) => T | Promise<T>,
  ): Promise<T> {
    try {
      const reserved = await unlessAborted(keeper.reserved, signal);
      if (!isOpen(reserved)) {
        const problem = reserved.allowed ? "the hold has already ended" : "nothing was reserved";
        throw new RefusedError(problem, reserved);
      }
    } catch (failure) {
      void keeper.end(false);
      throw failure;
    }
    keeper.tally.hasBegun = true;
    let result: T;
    try {
      result = await work(new Reservation(keeper));
    } catch (failure) {
      await keeper.end(false);
      throw failure;
    }
    await keeper.end(true);
    if (!isBilled(keeper.settlement)) {
      throw new RefusedError("the hold was not settled", keeper.settlement as Settled);
    }
    return result;
  }

  get key(): string {
    return this.#keeper.key;
  }

  /** Names the period of the last bill: when the hold was admitted, or the work recorded. */
  get decidedAt(): Date {
    return this.#keeper.tally.log.decidedAt;
  }

  /** After the work: a line of JSON for each call, to keep for `tallyhall restore --work`. */
  get logLines(): string[] {
    return this.#keeper.tally.logLines();
  }

  get expiresAt(): Date {
    return this.#keeper.expiresAt;
  }

  /** After the work: the commit or record, with any `shortfall`, or the release. */
  get settlement(): Settled | undefined {
    return this.#keeper.settlement;
  }

  /** With `includeUsage`: as read after the reserve, and then after the settlement. */
  get usage(): Usage[] | undefined {
    return this.#keeper.usage;
  }

  /** Adds to what will be committed. Nothing is sent yet. */
  use(meter: string, amount: number): void {
    const { reserved, used, succeeded } = this.#keeper.tally;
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
    if (!Number.isSafeInteger(total)) {
      throw new RangeError(`the total used must be at most ${Number.MAX_SAFE_INTEGER}`);
    }
    used.set(meter, total);
    this.#keeper.stillWorking();
  }

  /** Keeps the hold for at least `ttlMs` from now, or throws `RefusedError`. */
  async extend(ttlMs: number): Promise<void> {
    const answer = await this.#keeper.extend(ttlMs);
    if (answer.status !== "extended") {
      throw new RefusedError("the hold was not extended", answer);
    }
    this.#keeper.stillWorking(ttlMs);
  }
}

function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal?.reason);
    signal?.addEventListener("abort", abort);
    promise.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}
