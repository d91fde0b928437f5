import { type AnyAnswer, isUndecided } from "../replies.js";

const LONGEST_PAUSE_MS = 2_000;

/**
 * When an impatient client may send for the workspaces that a full node has refused. Only a node's
 * word sets it, since fewer calls do not shorten every slow trip.
 */
export class Pace {
  readonly workspaces = new Set<string>();
  batchSize: number;
  readonly #timeoutMs: number;
  readonly #mostCalls: number;
  #pausedUntil = 0;

  constructor(clientTimeoutMs: number, mostCalls: number) {
    this.#timeoutMs = clientTimeoutMs;
    this.#mostCalls = mostCalls;
    this.batchSize = mostCalls;
  }

  /** One batch at a time, unless nobody waits for the last any more. */
  dueAt(unansweredSince: number | undefined): number {
    return unansweredSince === undefined
      ? this.#pausedUntil
      : Math.max(this.#pausedUntil, unansweredSince + this.#timeoutMs);
  }

  heardFull(callsInATurn: number, workspace: string, answer: AnyAnswer): void {
    this.batchSize = Math.min(callsInATurn, this.#mostCalls);
    if (isUndecided(answer) && answer.status === "busy") {
      this.workspaces.add(workspace);
      this.#pausedUntil = performance.now() + Math.min(answer.retry_after_ms, LONGEST_PAUSE_MS);
    }
  }

  end(): void {
    this.workspaces.clear();
    this.batchSize = this.#mostCalls;
  }
}
