import type { Amounts, Recording, Settlement } from "./answers.js";
import { isUndecided } from "./replies.js";
import type { Bill } from "./unbilled.js";

interface Line {
  workspace: string;
  key: string;
  op: Bill["call"] | "release";
  amounts: Amounts;
  decided_at: Date;
  shortfall?: Amounts;
}

/** A scope's calls, as the lines that `tallyhall restore --work` reads. */
export class ScopeLog {
  admittedAt = new Date(0);
  readonly #lines = new Map<string, Line>();

  constructor(readonly reserved: Amounts) {}

  get decidedAt(): Date {
    return [...this.#lines.values()].at(-1)?.decided_at ?? this.admittedAt;
  }

  sent({ call: op, workspace, key, amounts }: Bill): void {
    const decided_at = op === "record" ? new Date() : this.admittedAt;
    this.#lines.set(key, { workspace, key, op, amounts, decided_at });
    if (Object.keys(amounts).length === 0) {
      this.billedNothing(key);
    }
  }

  /** The hold was released, or had ended before its commit. */
  billedNothing(key: string): void {
    Object.assign(this.#lines.get(key) as Line, { op: "release", amounts: this.reserved });
  }

  /** Work whose call is undecided keeps its line, since it may have been billed. */
  answered(key: string, answer: Settlement | Recording): void {
    if (answer.status === "committed") {
      const line = this.#lines.get(key) as Line;
      line.decided_at = new Date(answer.decided_at ?? line.decided_at);
      line.shortfall = answer.shortfall ?? {};
    } else if (answer.status !== "released" && !isUndecided(answer)) {
      this.#lines.delete(key);
    }
  }

  lines(): string[] {
    return [...this.#lines.values()].map((line) =>
      JSON.stringify(line.op === "release" || line.shortfall ? line : { ...line, answered: false }),
    );
  }
}
