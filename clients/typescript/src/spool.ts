import { checkedAmounts } from "./amounts.js";
import { type KeptBill, settleKept, workspaceIn } from "./kept-bill.js";
import type { UncheckedOptions } from "./options.js";
import { isBilled, isUndecided } from "./replies.js";
import { resendInRounds } from "./resend-round.js";
import type { Resender } from "./resender.js";
import type { Settled } from "./reservation.js";
import { unrefTimer } from "./runtime.js";
import { REFUSED_MS, SpoolFolder } from "./spool-folder.js";
import { type Bill, logUnbilled, sumOf, unstored } from "./unbilled.js";
import { Allowance, Denials } from "./unchecked.js";

const MAX_AT_ONCE = 256;
const SCAN_MS = 2_000;

interface Due {
  text: string;
  file?: string;
  /** Of a scope in this process, which may have a share of the cap. */
  own?: KeptBill;
  wasRefused?: boolean;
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
  /** Workspaces take turns, so that one which is away delays no other for long. */
  readonly #due = new Map<string, Set<Due>>();
  /** When each refused bill of this process is tried again. */
  readonly #retryAt = new Map<Due, number>();
  #isWatching = false;
  #isClosing = false;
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
      void this.#watch();
    } else {
      throw new TypeError("spool must be a folder or a function");
    }
    resender.listener = (call, answer) => this.denials.heard(call, answer);
  }

  /** In place of the scope's earlier bill. A folder has it when this returns. False if it failed. */
  keep(bill: KeptBill, onceKept?: () => void): boolean | Promise<boolean> {
    const earlier = this.#newest.get(bill.key);
    const text = JSON.stringify(bill);
    const kept = () => {
      onceKept?.();
      return true;
    };
    const failed = (error: unknown) => {
      console.error(`tallyhall: the spool did not take a bill: ${text}, after ${error}`);
      return false;
    };
    try {
      if (sumOf(bill.amounts) === 0) {
        this.drop(bill.key);
      } else if (this.#folder) {
        this.#newest.set(bill.key, this.#folder.write(text, earlier));
      } else {
        const handed = this.#hand?.(text) as PromiseLike<unknown> | undefined;
        if (typeof handed?.then === "function") {
          return Promise.resolve(handed).then(kept, failed);
        }
      }
      return kept();
    } catch (error) {
      return failed(error);
    }
  }

  drop(key: string): void {
    this.#folder?.deleteNow(this.#newest.get(key));
    this.#newest.delete(key);
  }

  async takeOver(own: KeptBill, bill: Bill): Promise<void> {
    const due: Due = { text: JSON.stringify(own), own };
    unstored.set(due, { bill, spool: this });
    const kept = this.keep(own, () => unstored.delete(due));
    due.file = this.#newest.get(own.key);
    this.#newest.delete(own.key);
    this.#add(due);
    await kept;
  }

  /** What is not settled in that time stays in the spool. Gives the bills that it does not have. */
  async close(withinMs: number): Promise<Bill[]> {
    this.#isClosing = true;
    const end = performance.now() + withinMs;
    while ((this.#workers > 0 || this.#folder?.syncing) && performance.now() < end) {
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    this.#isClosed = true;
    const own = [...unstored].filter(([, { spool }]) => spool === this);
    return own.map(([due, { bill }]) => {
      unstored.delete(due);
      logUnbilled("gave up on", bill, "the client closed before the spool had it");
      return bill;
    });
  }

  #add(due: Due): void {
    this.#queue(due);
    if (this.#workers < MAX_AT_ONCE) {
      this.#workers++;
      const resend = () => resendInRounds(Number.POSITIVE_INFINITY, () => this.#work());
      void this.#work().then((isDone) => (isDone ? undefined : resend()));
    }
  }

  #queue(due: Due): void {
    const workspace = workspaceIn(due.text);
    this.#due.set(workspace, (this.#due.get(workspace) ?? new Set()).add(due));
  }

  #next(): Due | undefined {
    const [workspace, queue] = this.#due.entries().next().value ?? ["", new Set<Due>()];
    const due = queue.values().next().value;
    this.#due.delete(workspace);
    if (due && queue.delete(due) && queue.size > 0) {
      this.#due.set(workspace, queue);
    }
    return due;
  }

  /** False if it must pause. */
  async #work(): Promise<boolean> {
    for (let due = this.#next(); due && !this.#isClosed; due = this.#next()) {
      const answer = await settleKept(this.#resender, due.text, true);
      if (isUndecided(answer)) {
        this.#queue(due);
        return false;
      }
      if (isBilled(answer)) {
        this.#forget(due);
      } else {
        this.#refused(due, answer);
      }
    }
    this.#workers--;
    return true;
  }

  #forget(due: Due): void {
    this.#folder?.delete(due.file);
    unstored.delete(due);
    if (due.own) {
      this.allowance.giveBack(due.own.key, due.own.amounts);
    }
  }

  #refused(due: Due, answer: Settled): void {
    if (due.own) {
      this.#retryAt.set(due, performance.now() + REFUSED_MS);
      void (this.#isWatching || this.#watch());
    } else {
      due.wasRefused = this.#folder?.refused(`${due.file}`);
    }
    if (!due.wasRefused) {
      const details = `${due.text}, after ${JSON.stringify(answer)}`;
      console.error(`tallyhall: a bill stays in the spool, unbilled: ${details}`);
    }
    due.wasRefused = true;
  }

  /** A function's spool starts this only when it must, since some runtimes allow no timer early. */
  async #watch(): Promise<void> {
    this.#isWatching = true;
    for (const [due, retryAt] of [...this.#retryAt]) {
      if (due.file && !unstored.has(due) && !(await this.#folder?.has(due.file))) {
        this.#retryAt.delete(due);
        this.#forget(due);
      } else if (performance.now() >= retryAt) {
        this.#retryAt.delete(due);
        this.#add(due);
      }
    }
    await this.#folder?.scan((text, file) => this.#add({ text, file }));
    unrefTimer(() => this.#isClosing || this.#watch(), SCAN_MS);
  }
}
