/** Who may work unchecked while the cluster is away, and how much. */
import { amountOf, exceeds, highest, lowest, mapAmounts } from "./amounts.js";
import type { Amounts, Denied } from "./answers.js";
import { refusalBehind } from "./doubt.js";
import type { AnyAnswer } from "./replies.js";
import { type Call, workspaceOf } from "./request.js";
import type { Details } from "./scope-log.js";

const MAX_CUSTOMERS = 100_000;
const MAX_SCOPES = 100_000;
const MIN_CLOSED_MS = 60_000;
/** Stands for a denial that named no meter, which any allowed call ends. */
const ANY_METER = "";
const DECIDING = ["charge", "reserve", "check", "record"];

/** The shares of the cap that scopes have taken, by their keys. */
export class Allowance {
  readonly #shares = new Map<string, Amounts>();
  #left: Amounts;

  constructor(readonly atMost: Amounts) {
    this.#left = atMost;
  }

  take(key: string, more: Amounts): boolean {
    const share = this.#shares.get(key);
    const fits =
      (share !== undefined || this.#shares.size < MAX_SCOPES) &&
      Object.entries(this.#left).every(([m, left]) => amountOf(more, m) <= Math.max(left, 0));
    if (fits) {
      this.resize(
        key,
        mapAmounts(this.atMost, (_, meter) => amountOf(share ?? {}, meter) + amountOf(more, meter)),
      );
    }
    return fits;
  }

  /** To the work that was really done, whether or not it fits. */
  resize(key: string, share: Amounts): void {
    this.giveBack(key);
    this.#shares.set(key, share);
    this.#left = mapAmounts(this.#left, (left, meter) => left - amountOf(share, meter));
  }

  raiseTo(key: string, work: Amounts): void {
    this.resize(key, highest(work, this.#shares.get(key) ?? {}));
  }

  lowerTo(key: string, work: Amounts): void {
    const share = this.#shares.get(key);
    if (share) {
      this.resize(key, lowest(share, work));
    }
  }

  /** A share that is larger than a bill waits for its scope's next one. */
  giveBack(key: string, upTo?: Amounts): void {
    const share = this.#shares.get(key);
    if (share && !(upTo && exceeds(share, upTo))) {
      this.#shares.delete(key);
      this.#left = mapAmounts(this.#left, (left, meter) => left + amountOf(share, meter));
    }
  }
}

/** The customers whom the cluster last turned away, since it never denies a record. */
export class Denials {
  /** Until when each is closed, by meter, so that one denial cannot replace another. */
  readonly #closed = new Map<string, Map<string, number>>();

  heard(call: Call, heard: AnyAnswer): void {
    const answer = (refusalBehind(heard) ?? heard) as AnyAnswer & Omit<Denied, "status">;
    const { amounts = {}, ...party } = (call.body ?? {}) as Details & { amounts?: Amounts };
    const meters = Object.keys(amounts).filter((meter) => amountOf(amounts, meter) > 0);
    const levels = () => levelsOf(workspaceOf(call), party);
    if (answer.suspended) {
      this.#close(levels()[0], Number.POSITIVE_INFINITY, []);
    } else if (!DECIDING.includes(call.op)) {
      return;
    } else if (answer.status === "denied" || answer.status === "no_limit") {
      const customer = levels()[answer.member ? 2 : answer.subject ? 1 : 0];
      this.#close(customer, answer.retry_after_ms ?? Number.POSITIVE_INFINITY, meters);
    } else if (answer.status === "allowed" && !answer.replayed && this.#closed.size > 0) {
      for (const customer of levels()) {
        const entry = this.#closed.get(customer);
        for (const meter of [...meters, ANY_METER]) {
          entry?.delete(meter);
        }
        if (entry?.size === 0) {
          this.#closed.delete(customer);
        }
      }
    }
  }

  isClosed(workspace: string, party: Details): boolean {
    const entries = levelsOf(workspace, party).map((customer) => this.#closed.get(customer));
    return entries.some((entry) => entry && performance.now() < Math.max(...entry.values()));
  }

  #close(customer: string, forMs: number, meters: string[]): void {
    const until = performance.now() + Math.max(forMs, MIN_CLOSED_MS);
    const entry = this.#closed.get(customer) ?? new Map<string, number>();
    for (const meter of meters.length > 0 ? meters : [ANY_METER]) {
      entry.set(meter, Math.max(until, entry.get(meter) ?? until));
    }
    this.#closed.delete(customer);
    this.#closed.set(customer, entry);
    if (this.#closed.size > MAX_CUSTOMERS) {
      this.#closed.delete(this.#closed.keys().next().value as string);
    }
  }
}

/** No name has a control character. */
function levelsOf(workspace: unknown, party: Details): [string, string, string] {
  const { subject = "", member = "" } = party;
  return [`${workspace}\n\n`, `${workspace}\n${subject}\n`, `${workspace}\n${subject}\n${member}`];
}
