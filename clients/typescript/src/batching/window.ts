import { settles } from "../request.js";
import type { Entry } from "./entry.js";
import type { Pace } from "./pace.js";
import { Queue } from "./queue.js";

const MAX_BATCHES = 32;
/** A stalled workspace can occupy only this many connections. */
const MAX_BATCHES_PER_WORKSPACE = 4;
/** At three bytes each, this is still below a node's limit of 1 MiB. */
const MAX_BATCH_CHARACTERS = 256 << 10;

/**
 * Behind an unanswered batch, the next waits this long for each that is unanswered beyond the free
 * ones. So the slower the node, the fewer and larger the batches.
 */
const GAP_MS = 4;
const FREE_BATCHES = 2;
const MAX_GAP_MS = 100;

/** One workspace's unsent entries, and the number of batches in which it awaits answers. */
class Share {
  readonly settlements = new Queue<Entry>();
  readonly others = new Queue<Entry>();
  batches = 0;

  constructor(readonly workspace: string) {}

  get unsent(): number {
    return this.settlements.size + this.others.size;
  }

  get isFull(): boolean {
    return this.batches >= MAX_BATCHES_PER_WORKSPACE;
  }
}

/**
 * Decides when the next batch leaves and what is in it, and bounds what is unanswered. With a pace,
 * the newest calls go first. The oldest would all leave with no time to spare.
 */
export class Window {
  unsent = 0;
  readonly #batchSize: number;
  readonly #pace: Pace | undefined;
  readonly #expired: (entry: Entry) => void;
  readonly #shares = new Map<string, Share>();
  /** The workspaces that may send, in the order of their turns, and their entries in all. */
  readonly #ready = new Set<Share>();
  #readyEntries = 0;
  #batches = 0;
  #latest: Entry[] | undefined;
  #latestAt = 0;

  /** @param expired hears of each entry that is removed because nobody waits for it */
  constructor(batchSize: number, expired: (entry: Entry) => void, pace?: Pace) {
    this.#batchSize = batchSize;
    this.#pace = pace;
    this.#expired = expired;
  }

  add(entry: Entry): void {
    let share = this.#shares.get(entry.workspace);
    if (share === undefined) {
      share = new Share(entry.workspace);
      this.#shares.set(entry.workspace, share);
    }
    (settles(entry.first.call) ? share.settlements : share.others).push(entry);
    this.unsent++;
    if (!share.isFull) {
      this.#ready.add(share);
      this.#readyEntries++;
    }
  }

  /** When the next batch may leave, unless an answer or an entry comes first. */
  get dueAt(): number {
    if (this.#readyEntries === 0 || this.#batches >= MAX_BATCHES) {
      return Number.POSITIVE_INFINITY;
    }
    if (this.#pace) {
      return this.#pace.dueAt(this.#latest && this.#latestAt);
    }
    if (this.#latest === undefined || this.#readyEntries >= this.#batchSize) {
      return 0;
    }
    return this.#latestAt + Math.min((this.#batches - FREE_BATCHES) * GAP_MS, MAX_GAP_MS);
  }

  /** The next batch, if one is due. */
  take(now: number): Entry[] | undefined {
    while (this.dueAt <= now) {
      const entries = this.#fill(now);
      if (entries.length > 0) {
        this.#batches++;
        this.#latest = entries;
        this.#latestAt = now;
        return entries;
      }
    }
    return undefined;
  }

  /** All of that workspace's entries in one batch are answered. */
  releaseShare(workspace: string): void {
    const share = this.#shares.get(workspace) as Share;
    this.#readyEntries += share.isFull ? share.unsent : 0;
    share.batches--;
    this.#refile(share);
  }

  releaseBatch(entries: Entry[]): void {
    this.#batches--;
    if (entries === this.#latest) {
      this.#latest = undefined;
    }
  }

  /** Drops what has run out of time. Gives the time when the next attempt will. */
  expire(now: number): number {
    let next = Number.POSITIVE_INFINITY;
    for (const share of this.#shares.values()) {
      const isKept = (entry: Entry) => {
        next = Math.min(next, entry.expire(now));
        if (entry.attempts.length === 0) {
          this.#expired(entry);
          this.unsent--;
          this.#readyEntries -= share.isFull ? 0 : 1;
        }
        return entry.attempts.length > 0;
      };
      share.settlements.retain(isKept);
      share.others.retain(isKept);
      this.#refile(share);
    }
    return next;
  }

  #fill(now: number): Entry[] {
    const size = this.#pace?.batchSize ?? this.#batchSize;
    const [next, remove] = this.#pace
      ? (["last", "removeLast"] as const)
      : (["first", "removeFirst"] as const);
    const shares: Share[] = [];
    for (const share of this.#ready) {
      if (shares.push(share) === size) {
        break;
      }
    }
    const entries: Entry[] = [];
    const served = new Set<Share>();
    let room = MAX_BATCH_CHARACTERS;
    for (const kind of ["settlements", "others"] as const) {
      for (const share of shares) {
        const queue = share[kind];
        for (let entry = queue[next]; entry; entry = queue[next]) {
          const length = entry.first.content?.length ?? 0;
          if (entries.length === size || (entries.length > 0 && length > room)) {
            break;
          }
          queue[remove]();
          this.unsent--;
          this.#readyEntries--;
          entry.expire(now);
          if (entry.attempts.length === 0) {
            this.#expired(entry);
          } else {
            entry.sent = true;
            entries.push(entry);
            served.add(share);
            room -= length;
          }
        }
      }
    }
    for (const share of shares) {
      if (served.has(share)) {
        this.#ready.delete(share);
        share.batches++;
        this.#readyEntries -= share.isFull ? share.unsent : 0;
      }
      this.#refile(share);
    }
    return entries;
  }

  #refile(share: Share): void {
    if (share.unsent > 0 && !share.isFull) {
      this.#ready.add(share);
    } else {
      this.#ready.delete(share);
      if (share.batches === 0) {
        this.#shares.delete(share.workspace);
      }
    }
  }
}
