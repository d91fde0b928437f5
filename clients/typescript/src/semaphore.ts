/** Lets only so many tasks run at once; the others wait in order. */
export class Semaphore {
  readonly #waiting = new Set<() => void>();
  #free: number;

  constructor(permits: number) {
    this.#free = permits;
  }

  /** The task's result, or undefined if no permit came in time. */
  async run<T>(task: () => Promise<T>, timeoutMs: number): Promise<T | undefined> {
    if (this.#free > 0) {
      this.#free--;
    } else if (!(await this.#wait(timeoutMs))) {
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

  #wait(timeoutMs: number): Promise<boolean> {
    return new Promise((resolve) => {
      const end = (granted: boolean) => {
        this.#waiting.delete(grant);
        clearTimeout(timer);
        resolve(granted);
      };
      const grant = () => end(true);
      const timer = setTimeout(() => end(false), timeoutMs);
      this.#waiting.add(grant);
    });
  }
}
