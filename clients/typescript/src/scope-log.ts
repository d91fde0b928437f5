import type { Amounts, Decision, Extension } from "./answers.js";
import type { RecordOptions } from "./options.js";
import { isBilled, isUndecided } from "./replies.js";
import { type Call, flatten } from "./request.js";
import type { Settled } from "./reservation.js";
import { type Bill, sumOf } from "./unbilled.js";

export const RECORD_PREFIX = "record:";
const MAX_LINES = 1_000;

/** The options of its reserve that a scope's bills, records and lines repeat. */
export type Details = Pick<RecordOptions, "subject" | "member" | "labels">;

export function detailsOf({ subject, member, labels }: Details): Details {
  return {
    ...(subject && { subject }),
    ...(member && { member }),
    ...(labels && { labels: flatten(Object(labels)) }),
  };
}

/** By a report's answer. A hold that is released after its expiry keeps that state. */
export function wasReleased(answer: Decision | Extension | Settled): boolean {
  return answer.status === "conflict" && (answer.hold === "released" || answer.hold === "expired");
}

export function billedBy(answer: Settled): Amounts {
  return ("billed" in answer && answer.billed) || ("amounts" in answer ? answer.amounts : {});
}

/** What the cluster has said of a scope, as `restore --work` reads it: a line for each key and time. */
export class ScopeLog {
  admittedAt = new Date(0);
  expiresAt = new Date(0);
  lines = new Map<string, { op: string; amounts: Amounts; decided_at: Date }>();
  /** The final totals, if running reports were above them. */
  loweredTo?: Amounts;
  /** The scope's record key, once it needs one. */
  recordKey = "";

  constructor(
    readonly workspace: string,
    readonly key: string,
    readonly reserved: Amounts,
    readonly details: Details,
  ) {}

  /** Answers may come in any order. */
  heard({ op, body }: Call, answer: Decision | Extension | Settled): void {
    if (answer.status === "allowed") {
      this.admittedAt = new Date(answer.decided_at);
    }
    if ("expires_at" in answer && Date.parse(`${answer.expires_at}`) > +this.expiresAt) {
      this.expiresAt = new Date(`${answer.expires_at}`);
    }
    const isRelease = op === "release" && (isBilled(answer) || isUndecided(answer));
    const standsIn = op === "record" && `${body?.key}`.startsWith(RECORD_PREFIX);
    const isGone = (standsIn && isBilled(answer)) || (this.loweredTo && wasReleased(answer));
    if (isRelease || (isGone && !this.lines.has(""))) {
      // The hold is gone, and its reports billed nothing.
      this.lines = new Map([["", this.#line("release", this.key, this.reserved)]]);
    }
    if (answer.status === "reported" || answer.status === "committed") {
      if (op === "report" && answer.status === "committed") {
        // A restore has brought the hold back.
        this.lines.delete("");
      }
      const line = this.#line(op, `${body?.key}`, billedBy(answer), answer.decided_at);
      const ending = answer.status === "committed" && { shortfall: answer.shortfall ?? {} };
      const place = `${answer.decided_at ?? "hold"} ${line.key}`;
      if (op === "report" && answer.decided_at && this.lines.size === 0) {
        // A restore needs the time of a hold that expired before its first report.
        const zeros = Object.fromEntries(Object.keys(line.amounts).map((meter) => [meter, 0]));
        this.lines.set(`hold ${this.key}`, this.#line(op, this.key, zeros));
      }
      const old = this.lines.get(place);
      if (!old || sumOf(line.amounts) >= sumOf(old.amounts)) {
        // A later report has the work of an earlier one, but each record has its own.
        if (this.lines.size >= MAX_LINES && op === "report") {
          this.lines.delete([...this.lines.keys()].at(-1) as string);
        }
        this.lines.set(place, { ...old, ...line, ...ending });
      }
    }
  }

  unanswered(bill: Bill) {
    const isTakenBack = this.loweredTo && this.lines.has("") && bill.call === "report";
    const { call, key, amounts } = isTakenBack ? this.asRecord(bill) : bill;
    const at = call === "record" ? new Date() : undefined;
    return { ...this.#line(call, key, amounts, at), answered: false };
  }

  asRecord(bill: Bill): Bill {
    return { ...bill, call: "record", key: this.recordKey };
  }

  text(due: Bill[]): string[] {
    let lines = [...this.lines.values(), ...due.map((bill) => this.unanswered(bill))];
    if (this.loweredTo && lines.every((it) => it.op === "report" && !("shortfall" in it))) {
      // A restore then releases the hold and records this, unless its backup has billed it.
      const commit = { ...this.#line("commit", this.key, this.loweredTo), answered: false };
      lines = [this.#line("release", this.key, this.reserved), commit];
    }
    return lines.map((it) => JSON.stringify(it));
  }

  #line(op: string, key: string, amounts: Amounts, at: Date | string = this.admittedAt) {
    return {
      workspace: this.workspace,
      key,
      op,
      amounts,
      ...this.details,
      decided_at: new Date(at),
    };
  }
}
