import { amountOf, exceeds, highest } from "./amounts.js";
import type { Amounts } from "./answers.js";
import { type Prices, priced } from "./prices.js";

/** What a scope's work may use, and when its hold must grow. */
export class Room {
  need: Amounts = {};
  growth?: Promise<void>;
  readonly #steps: [string, number][];
  #wasRefused = false;

  constructor(
    public size: Amounts,
    step: Amounts,
    private readonly prices?: Prices,
  ) {
    this.#steps = Object.entries(step).filter(([, amount]) => amount > 0);
  }

  isShort(): boolean {
    return this.#steps.length > 0 && exceeds(this.need, this.size);
  }

  /** Half a step early. After a refusal, only once more, when the room has run out. */
  wanted(): Amounts | undefined {
    const early = this.#wasRefused ? 0 : 1;
    const due = this.#steps.filter(([meter, step]) => 2 * this.#left(meter) < early * step);
    if (this.growth || (due.length === 0 && !this.isShort())) {
      return undefined;
    }
    const sizes = due.map(([meter, step]) => [meter, amountOf(this.need, meter) + step]);
    return priced(this.prices, { ...highest(this.size, this.need), ...Object.fromEntries(sizes) });
  }

  endGrowth(size?: Amounts): void {
    [this.growth, this.#wasRefused, this.size] = [undefined, !size, size ?? this.size];
  }

  #left(meter: string): number {
    return amountOf(this.size, meter) - amountOf(this.need, meter);
  }
}
