/** Turns kinds of token into money. The cluster sees only the amounts. */
import { amountOf, checkedAmounts, mapAmounts } from "./amounts.js";
import type { Amounts } from "./answers.js";

/** One model's prices, for a scope. */
export class Prices {
  constructor(
    readonly meter: string,
    readonly version: string,
    readonly model: string,
    readonly perMillion: Amounts,
  ) {}

  /** Rounded up once, so it never falls as the totals rise. */
  cost(totals: Amounts): number {
    let millionths = 999_999n;
    for (const [kind, price] of Object.entries(this.perMillion)) {
      millionths += BigInt(amountOf(totals, kind)) * BigInt(price);
    }
    const cost = Number(millionths / 1_000_000n);
    if (!Number.isSafeInteger(cost)) {
      throw new RangeError(`the cost must be at most ${Number.MAX_SAFE_INTEGER}`);
    }
    return cost;
  }
}

/** What a million of each kind cost, by model, in whole units of the money `meter`. */
export class PriceList {
  readonly #models = new Map<string, Prices>();

  constructor(meter: string, version: string, perMillion: Readonly<Record<string, Amounts>>) {
    if (typeof meter !== "string" || typeof version !== "string") {
      throw new TypeError("meter and version must be strings");
    }
    for (const [model, given] of Object.entries(perMillion)) {
      const prices = checkedAmounts(model, given);
      if (Object.keys(prices).length === 0 || Object.hasOwn(prices, meter)) {
        throw new RangeError(`${model} must have prices, and none for ${meter} itself`);
      }
      this.#models.set(model, new Prices(meter, version, model, prices));
    }
  }

  of(model: string): Prices {
    const prices = this.#models.get(model);
    if (!prices) {
      throw new RangeError(`the model ${JSON.stringify(model)} has no prices`);
    }
    return prices;
  }
}

/** With every kind that has a price, and the money. */
export function priced(prices: Prices | undefined, totals: Amounts): Amounts {
  return prices
    ? { ...mapAmounts(prices.perMillion, () => 0), ...totals, [prices.meter]: prices.cost(totals) }
    : totals;
}
