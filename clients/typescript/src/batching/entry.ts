import { type AnyAnswer, isUndecided, undecided } from "../replies.js";
import { type Call, workspaceOf } from "../request.js";

const REPLAYABLE = new Set(["allowed", "denied", "voided", "committed", "expired"]);

/** One try of a call. Times are those of `performance.now`. */
export interface Attempt {
  readonly call: Call;
  readonly content: string | undefined;
  readonly ticket?: string | undefined;
  sendBy: number;
  readonly deadline: number;
  /** An earlier try may take effect. Joining another attempt can set it. */
  inDoubt: boolean;
  /** The tries of its call that were not answered in time. */
  timeouts: number;
  dropped: boolean;
  wasCopied?: boolean;
  joinedAfterSend: boolean;
  readonly end: (answer: AnyAnswer) => void;
}

/** Ends an attempt that was never sent. */
export function drop(attempt: Attempt, why: string): void {
  attempt.dropped = true;
  attempt.end(undecided("busy", why));
}

/** A request that waits or is under way, and the attempts that share its answer. */
export class Entry {
  readonly first: Attempt;
  readonly workspace: string;
  attempts: Attempt[];
  sent = false;
  #inDoubt: boolean;

  constructor(first: Attempt) {
    this.first = first;
    this.workspace = String(workspaceOf(first.call));
    this.attempts = [first];
    this.#inDoubt = first.inDoubt;
  }

  /** A resend could not share a hold's state or bill, and has no time to ask again. */
  get isWorthJoining(): boolean {
    const { op } = this.first.call;
    return !this.sent || this.attempts.length > 0 || (op !== "reserve" && op !== "commit");
  }

  isSameRequest(call: Call): boolean {
    return identity(this.first.call) === identity(call);
  }

  join(attempt: Attempt): void {
    attempt.joinedAfterSend = this.sent;
    this.attempts.push(attempt);
    this.#inDoubt ||= attempt.inDoubt;
    for (const each of this.attempts) {
      each.inDoubt = this.#inDoubt;
    }
  }

  /** Ends the attempts that have run out of time. Gives the time when the next one will. */
  expire(now: number): number {
    let next = Number.POSITIVE_INFINITY;
    let kept = 0;
    for (const attempt of this.attempts) {
      const limit = this.sent ? attempt.deadline : attempt.sendBy;
      if (now < limit) {
        next = Math.min(next, limit);
        this.attempts[kept++] = attempt;
      } else if (this.sent) {
        attempt.end(undecided("unknown", "no answer came in time"));
      } else {
        drop(attempt, "time ran out while the call waited in the client");
      }
    }
    if (kept < this.attempts.length) {
      this.attempts.length = kept;
    }
    return next;
  }

  end(answer: AnyAnswer, askAgain: (attempt: Attempt) => void): void {
    for (const attempt of this.attempts) {
      if (!this.#speaksFor(attempt, answer)) {
        attempt.joinedAfterSend = false;
        askAgain(attempt);
      } else if (attempt.call === this.first.call) {
        attempt.end(answer);
      } else if (REPLAYABLE.has(answer.status)) {
        attempt.end({ ...structuredClone(answer), replayed: true });
      } else {
        attempt.end({ ...answer });
      }
    }
  }

  #speaksFor({ call, joinedAfterSend }: Attempt, answer: AnyAnswer): boolean {
    if (joinedAfterSend) {
      // A refusal, or a hold's state or bill, may have changed before the attempt began.
      const showsHold =
        call.op === "commit" || (call.op === "reserve" && answer.status === "allowed");
      return isUndecided(answer) || (!showsHold && REPLAYABLE.has(answer.status));
    }
    return (
      answer.status !== "too_old" ||
      call.body?.first_sent_at === this.first.call.body?.first_sent_at
    );
  }
}

/** Every field but two, so that a new one cannot be forgotten. */
function identity({ op, body }: Call): string {
  const compared = { ...body, op, first_sent_at: 0, finish_only: 0 };
  return JSON.stringify(compared, (_, value) =>
    value instanceof Object ? Object.fromEntries(Object.entries(value).sort()) : value,
  );
}
