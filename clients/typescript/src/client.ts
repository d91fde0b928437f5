import { checkedAmounts } from "./amounts.js";
import type { Amounts } from "./answers.js";
import { Calls } from "./calls.js";
import { settleKept } from "./kept-bill.js";
import type { ClientOptions, ScopeOptions } from "./options.js";
import { Prices, priced } from "./prices.js";
import { flatten } from "./request.js";
import { Resender } from "./resender.js";
import { RefusedError, type Settled, type Work } from "./reservation.js";
import { type Fallback, Scope } from "./scope.js";
import { RECORD_PREFIX } from "./scope-log.js";
import { Spool } from "./spool.js";
import { UnbilledError, unsettled } from "./unbilled.js";

const GRACE_MS = 2_000;

function pricedToReserve(prices: Prices, amounts: Amounts): Amounts {
  if (!(prices instanceof Prices)) {
    throw new TypeError("prices must come from a PriceList's `of`");
  }
  const kinds = checkedAmounts("amounts", amounts);
  if (Object.hasOwn(kinds, prices.meter)) {
    throw new RangeError(`${prices.meter} follows from the prices`);
  }
  return priced(prices, kinds);
}

/** A client of one cluster. Every call resolves to an answer, whatever the network does. */
export class Client extends Calls {
  /** Used by reservations, which must still settle after `close`. */
  readonly #resender: Resender;
  readonly #spool?: Spool;
  #closed = false;

  /** @param urls one or more nodes */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    const resender = new Resender(urls, options);
    super((call) => {
      this.#checkNotClosed();
      return resender.send(call);
    });
    this.#resender = resender;
    this.#spool = options.unchecked && new Spool(resender, options.unchecked);
  }

  /**
   * Reserves, runs the work, and settles as `Reservation` describes. Throws `RefusedError` without
   * running the work unless the hold is open, and after it if the work could not be billed.
   *
   * Of several calls with one `key`, only one runs its work.
   */
  async withReservation<T>(
    workspace: string,
    amounts: Amounts,
    options: ScopeOptions = {},
    work: Work<T>,
  ): Promise<T> {
    this.#checkNotClosed();
    if (typeof options !== "object" || typeof work !== "function") {
      throw new TypeError("withReservation takes a workspace, amounts, options and the work");
    }
    const { signal, uncheckedAfterMs, prices, growBy, ...rest } = flatten(options);
    signal?.throwIfAborted();
    const { key = "" } = rest;
    const refuse = (message: string) => {
      throw new RefusedError("nothing was reserved", { status: "invalid", message, key });
    };
    if (typeof key === "string" && key.startsWith(RECORD_PREFIX)) {
      refuse(`a scope's key cannot begin with ${RECORD_PREFIX}`);
    }
    if ("owner" in rest && rest.owner) {
      refuse("a scope takes no owner, since it never resumes a hold; give each try a new key");
    }
    const reserved = prices === undefined ? amounts : pricedToReserve(prices, amounts);
    if (prices) {
      rest.labels = {
        ...flatten(Object(rest.labels)),
        model: prices.model,
        price_version: prices.version,
      };
    }
    const steps = growBy === undefined ? {} : checkedAmounts("growBy", growBy);
    if (Object.keys(steps).some((meter) => !(meter in reserved) || meter === prices?.meter)) {
      throw new RangeError("growBy can name only meters that the work counts");
    }
    const fallback =
      uncheckedAfterMs === undefined
        ? undefined
        : this.#fallback(uncheckedAfterMs, reserved, rest.key);
    const scope = new Scope(this.#resender, workspace, reserved, rest, { fallback, prices, steps });
    return scope.run(reserved, work, signal);
  }

  #fallback(waitMs: number, amounts: Amounts, key?: string): Fallback {
    const spool = this.#spool;
    if (!Number.isFinite(waitMs) || waitMs <= 0) {
      throw new RangeError("uncheckedAfterMs must be a positive number");
    }
    if (!spool) {
      throw new TypeError("uncheckedAfterMs needs a client that was given unchecked");
    }
    if (key !== undefined) {
      throw new TypeError("a scope with a key of yours cannot run unchecked: two tries might run");
    }
    const meters = Object.keys(checkedAmounts("amounts", amounts));
    if (!meters.some((meter) => Object.hasOwn(spool.allowance.atMost, meter))) {
      throw new RangeError("atMost must name one of the meters of a scope that may run unchecked");
    }
    return { spool, waitMs };
  }

  /** Bills what a spool was given, once however often it is called. Keep it unless `committed` or `reported`. */
  async settle(bill: string): Promise<Settled> {
    this.#checkNotClosed();
    return settleKept(this.#resender, bill);
  }

  /** A `withReservation` that counts from zero: it bills only what `use` adds up. */
  async withStreamReservation<T>(
    workspace: string,
    amounts: Amounts,
    options: ScopeOptions = {},
    work: Work<T>,
  ): Promise<T> {
    if (typeof work !== "function") {
      throw new TypeError("withStreamReservation takes a workspace, amounts, options and the work");
    }
    return this.withReservation(workspace, amounts, options, (hold) => {
      hold.set({});
      return work(hold);
    });
  }

  /**
   * Takes no more calls, and settles the open reservations. Await it before the process exits.
   * Throws `UnbilledError` if it had to give up on a bill.
   */
  async close(): Promise<void> {
    this.#closed = true;
    const scopes = [...unsettled].filter((scope) => scope.resender === this.#resender);
    const isSettling = (scope: Scope) => unsettled.has(scope) && !scope.delayed;
    for (const scope of scopes) {
      scope.unbilled = [];
    }
    for (
      const end = performance.now() + GRACE_MS;
      performance.now() < end && scopes.some(isSettling);
    ) {
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    await Promise.all(scopes.map((scope) => scope.makeLastBill()));
    const unstored = (await this.#spool?.close(GRACE_MS)) ?? [];
    const bills = [...scopes.flatMap((scope) => scope.unbilled), ...unstored];
    if (bills.length > 0) {
      throw new UnbilledError(bills);
    }
  }

  #checkNotClosed(): void {
    if (this.#closed) {
      throw new Error("the client is closed");
    }
  }
}
