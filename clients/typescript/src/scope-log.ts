import { isBilled, isUndecided } from "./replies.js";
import type { Settled } from "./reservation.js";
import { type Bill, sumOf } from "./unbilled.js";

const MAX_LINES = 1_000;

type Line = Omit<Bill, "call"> & { op: string; decided_at: Date; shortfall?: object };

/** A scope's bills as `tallyhall restore --work` reads them: a line for each key and time. */
export class ScopeLog {
  admittedAt = new Date(0);
  readonly lines = new Map<string, Line & { answered?: false }>();

  /** The hold is gone, and its reports billed nothing. */
  released(hold: Bill): void {
    this.lines.clear();
    this.lines.set("release", { ...this.#line(hold), op: "release" });
  }

  unanswered(bill: Bill): void {
    const at = bill.call === "record" ? Date.now() : undefined;
    this.lines.set(`unanswered ${bill.key}`, { ...this.#line(bill, at), answered: false });
  }

  /** Answers may come in any order. A refusal leaves no line. */
  answered(bill: Bill, answer: Settled): void {
    const covers = (place: string) => sumOf(bill) >= sumOf(this.lines.get(place) ?? bill);
    if (!isUndecided(answer) && covers(`unanswered ${bill.key}`)) {
      this.lines.delete(`unanswered ${bill.key}`);
    }
    if (isBilled(answer) && "amounts" in answer && covers(`${answer.decided_at} ${bill.key}`)) {
      if (this.lines.size >= MAX_LINES) {
        this.lines.delete([...this.lines.keys()].at(-1) as string);
      }
      const place = `${answer.decided_at} ${bill.key}`;
      const ending = answer.status === "committed" && { shortfall: answer.shortfall ?? {} };
      const line = this.#line(bill, answer.decided_at);
      this.lines.set(place, { ...this.lines.get(place), ...line, ...ending });
    }
  }

  #line({ call: op, workspace, key, amounts }: Bill, at?: string | number): Line {
    return { workspace, key, op, amounts, decided_at: new Date(at ?? this.admittedAt) };
  }
}
