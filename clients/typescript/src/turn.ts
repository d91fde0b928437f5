/**
 * Lets only one scope of a process work under a hold. The cluster gives an open hold to every
 * reserve of its owner, and bills the highest total, not the sum. So a second scope would hide the
 * work that the first has yet to report.
 */

const MAX_UNSETTLED = 10_000;

interface Key {
  turns: number;
  /** When each was admitted, since another cluster or a later day can have the same key. */
  takenHolds: Set<number>;
}

const keys = new Map<string, Key>();
const unsettled: Turn[] = [];

/** It begins before the reserve, whose answer may come after another scope has ended. */
export class Turn {
  readonly #name: string;
  readonly #key: Key;
  #hasEnded = false;

  constructor(workspace: string, key: string) {
    this.#name = `${String(workspace)}\n${String(key)}`;
    this.#key = keys.get(this.#name) ?? { turns: 0, takenHolds: new Set() };
    this.#key.turns++;
    keys.set(this.#name, this.#key);
  }

  take(admittedAt: Date): boolean {
    const isFree = !this.#key.takenHolds.has(+admittedAt);
    this.#key.takenHolds.add(+admittedAt);
    return isFree;
  }

  /** A hold whose bill was only logged stays taken, since that bill may yet be made. */
  end(isSettled: boolean): void {
    if (this.#hasEnded) {
      return;
    }
    this.#hasEnded = true;
    if (isSettled) {
      this.#forget();
    } else if (unsettled.push(this) > MAX_UNSETTLED) {
      (unsettled.shift() as Turn).#forget();
    }
  }

  #forget(): void {
    if (--this.#key.turns === 0) {
      keys.delete(this.#name);
    }
  }
}
