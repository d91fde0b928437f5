/** Arithmetic on amounts. */
import type { Amounts } from "./answers.js";
import { flatten } from "./request.js";

export function beyond(totals: Amounts, known: Amounts): Amounts {
  return mapAmounts(totals, (n, meter) => Math.max(0, n - amountOf(known, meter)));
}

export function exceeds(totals: Amounts, known: Amounts): boolean {
  return Object.entries(totals).some(([meter, n]) => n > amountOf(known, meter));
}

export function highest(totals: Amounts, others: Amounts): Amounts {
  return mapAmounts(totals, (n, meter) => Math.max(n, amountOf(others, meter)));
}

export function lowest(totals: Amounts, others: Amounts): Amounts {
  return mapAmounts(totals, (n, meter) => Math.min(n, amountOf(others, meter)));
}

/** A meter may be called `constructor`, which every object inherits. */
export function amountOf(amounts: Amounts, meter: string): number {
  return Number(amounts[meter]) || 0;
}

export function mapAmounts(
  amounts: Amounts,
  change: (amount: number, meter: string) => number,
): Amounts {
  return Object.fromEntries(Object.entries(amounts).map(([meter, n]) => [meter, change(n, meter)]));
}

/** A copy of amounts that the client itself works with. A node checks the others. */
export function checkedAmounts(name: string, given: Amounts): Amounts {
  if (Object.prototype.toString.call(given) !== "[object Object]") {
    throw new TypeError(`${name} must be an object of whole numbers`);
  }
  const amounts = flatten(given);
  for (const [meter, amount] of Object.entries(amounts)) {
    if (!Number.isSafeInteger(amount) || amount < 0) {
      const rule = `must be a whole number from 0 to ${Number.MAX_SAFE_INTEGER}`;
      throw new RangeError(`${name}.${meter} ${rule}, not ${amount}`);
    }
  }
  return amounts;
}
