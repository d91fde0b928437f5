/** A little more than the 2 s after which a node answers that it could not decide. */
const USUAL_MS = 2_250;
const GROWTH = 3;
const MAX_MS = 20_000;

/** One timeout of a call means a silent node, but more mean a node beside a far leader. */
export function getsLonger(timeouts: number): boolean {
  return timeouts > 1;
}

/**
 * How long a request may take. `fetch` counts the name's look-up and connecting too, and an abort
 * throws both away. So while no node responds, and there is none better to try, the time grows.
 */
export class Patience {
  readonly #neededMs: Map<string, number>;

  constructor(urls: readonly string[]) {
    this.#neededMs = new Map(urls.map((url) => [url, USUAL_MS]));
  }

  msAfter(timeouts: number): number {
    const forCall = Math.min(USUAL_MS * GROWTH ** (timeouts - 1), MAX_MS);
    return Math.max(forCall, Math.min(...this.#neededMs.values()));
  }

  /** A request to that node, which was allowed `allowedMs`, has ended. */
  learn(url: string, allowedMs: number, responded: boolean): void {
    this.#neededMs.set(url, responded ? USUAL_MS : Math.min(GROWTH * allowedMs, MAX_MS));
  }
}
