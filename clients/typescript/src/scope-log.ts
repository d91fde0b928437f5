import { type Bill, sumOf } from "./unbilled.js";

const MAX_LINES = 1_000;

type Billed = { status: string; decided_at?: string; shortfall?: object };

/** A scope's bills as `tallyhall restore --work` reads them: a line for each key and time. */
export class ScopeLog {
  admittedAt = new Date(0);
  lines = new Map<string, ReturnType<ScopeLog["lineOf"]>>();

  /** The hold is gone, and its reports billed nothing. */
  released(hold: Bill): void {
    this.lines = new Map([["", { ...this.lineOf(hold, { status: "released" }), op: "release" }]]);
  }

  /** Answers may come in any order. Without one, the bill may have been made. */
  add(bill: Bill, answer?: Billed): void {
    const place = `${answer ? answer.decided_at : "unanswered"} ${bill.key}`;
    const old = this.lines.get(place);
    if (sumOf(bill) >= sumOf(old ?? bill)) {
      if (this.lines.size >= MAX_LINES) {
        this.lines.delete([...this.lines.keys()].at(-1) as string);
      }
      this.lines.set(place, { ...old, ...this.lineOf(bill, answer) });
    }
  }

  lineOf({ call, workspace, key, amounts }: Bill, answer?: Billed) {
    const at = new Date(answer?.decided_at ?? (call === "record" ? Date.now() : this.admittedAt));
    const ending = answer?.status === "committed" && { shortfall: answer.shortfall ?? {} };
    const line = { workspace, key, op: call as string, amounts, decided_at: at };
    return { ...line, ...(answer ? ending : { answered: false }) };
  }
}
