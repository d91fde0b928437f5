import { checkedAmounts } from "./amounts.js";
import { type KeptBill, settleKept } from "./kept-bill.js";
import type { UncheckedOptions } from "./options.js";
import { isBilled, isUndecided } from "./replies.js";
import { resendInRounds } from "./resend-round.js";
import type { Resender } from "./resender.js";
import { SpoolFolder } from "./spool-folder.js";
import { sumOf } from "./unbilled.js";
import { Allowance, Denials } from "./unchecked.js";

const MAX_AT_ONCE = 256;

interface Due {
  text: string;
  file?: string;
  key?: string;
}

/** Keeps the bills that the cluster does not have yet, and settles them once it answers. */
export class Spool {
  readonly allowance: Allowance;
  readonly denials = new Denials();
  readonly #resender: Resender;
  readonly #folder?: SpoolFolder;
  readonly #hand?: (bill: string) => unknown;
  /** The newest file of each open scope. */
  readonly #newest = new Map<string, string>();
  readonly #due = new Set<Due>();
  #workers = 0;
  #isClosed = false;

  constructor(resender: Resender, { atMost, spool }: UncheckedOptions) {
    this.#resender = resender;
    this.allowance = new Allowance(checkedAmounts("atMost", atMost));
    if (Object.keys(this.allowance.atMost).length === 0) {
      throw new RangeError("atMost must name a meter");
    }
    if (typeof spool === "function") {
      this.#hand = spool;
    } else if (typeof spool === "string" && spool) {
      this.#folder = new SpoolFolder(spool);
      void this.#folder.watch((text, file) => this.#add({ text, file }));
    } else {
      throw new TypeError("spool must be a folder or a function");
    }
    resender.listener = (call, answer) => this.denials.heard(call, answer);
  }

  /** In place of the scope's earlier bill. A folder has it when this returns. */
  async keep(bill: KeptBill): Promise<void> {
    const text = JSON.stringify(bill);
    try {
      if (sumOf(bill.amounts) > 0 && this.#folder) {
        const file = this.#folder.write(text);
        this.drop(bill.key);
        this.#newest.set(bill.key, file);
      } else if (sumOf(bill.amounts) > 0) {
        await this.#hand?.(text);
      }
    } catch (error) {
      console.error(`tallyhall: the spool did not take a bill: ${text}, after ${error}`);
    }
  }

  drop(key: string): void {
    const file = this.#newest.get(key);
    if (file) {
      this.#newest.delete(key);
      this.#folder?.delete(file);
    }
  }

  takeOver(bill: KeptBill): Promise<void> {
    const kept = this.keep(bill);
    this.#add({ text: JSON.stringify(bill), file: this.#newest.get(bill.key), key: bill.key });
    this.#newest.delete(bill.key);
    return kept;
  }

  /** What is not settled in that time stays in the spool. */
  async close(withinMs: number): Promise<void> {
    this.#folder?.close();
    for (const end = performance.now() + withinMs; this.#workers > 0 && performance.now() < end; ) {
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    this.#isClosed = true;
  }

  #add(due: Due): void {
    this.#due.add(due);
    if (this.#workers < MAX_AT_ONCE) {
      this.#workers++;
      const resend = () => resendInRounds(Number.POSITIVE_INFINITY, () => this.#work());
      void this.#work().then((isDone) => (isDone ? undefined : resend()));
    }
  }

  /** False if it must pause. */
  async #work(): Promise<boolean> {
    for (const due of this.#due) {
      if (this.#isClosed) {
        break;
      }
      this.#due.delete(due);
      const answer = await settleKept(this.#resender, due.text, true);
      if (isUndecided(answer)) {
        this.#due.add(due);
        return false;
      }
      if (isBilled(answer)) {
        if (due.file) {
          this.#folder?.delete(due.file);
        }
      } else if (!(due.file && this.#folder?.refused(due.file))) {
        const details = `${due.text}, after ${JSON.stringify(answer)}`;
        console.error(`tallyhall: a bill stays in the spool, unbilled: ${details}`);
      }
      this.allowance.giveBack(due.key ?? "");
    }
    this.#workers--;
    return true;
  }
}
