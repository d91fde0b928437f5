/** Lets only so many tasks run at once; the others wait in order. */
export class Turns {
  readonly #waiting = new Set<() => void>();
  #free: number;

  constructor(atOnce: number) {
    this.#free = atOnce;
  }

  /** The task's result, or undefined if its turn did not come in time. */
  async run<T>(task: () => Promise<T>, patienceMs: number): Promise<T | undefined> {
    if (this.#free > 0) {
      this.#free--;
    } else if (!(await this.#wait(patienceMs))) {
      return undefined;
    }
    try {
      return await task();
    } finally {
      const [next] = this.#waiting;
      if (next) {
        next();
      } else {
        this.#free++;
      }
    }
  }

  #wait(patienceMs: number): Promise<boolean> {
    return new Promise((resolve) => {
      const end = (granted: boolean) => {
        this.#waiting.delete(grant);
        clearTimeout(timer);
        resolve(granted);
      };
      const grant = () => end(true);
      const timer = setTimeout(() => end(false), patienceMs);
      this.#waiting.add(grant);
    });
  }
}
