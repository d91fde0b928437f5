import { resolvesDoubt } from "../doubt.js";
import type { Nodes } from "../nodes.js";
import { type AnyAnswer, isUndecided } from "../replies.js";
import { isDecision, isFinishOnly, joinKeyOf, workspaceOf } from "../request.js";
import { Batch, type Http, headersFor, SHORT_TIMEOUT_MS } from "./batch.js";
import { type Attempt, drop, Entry } from "./entry.js";
import { Pace } from "./pace.js";
import { getsLonger, Patience } from "./patience.js";
import { Window } from "./window.js";

const MAX_BATCH_SIZE = 500;
const MAX_UNSENT = 500_000;
const ROUND_TRIPS_REMEMBERED = 8;
const PROBE_MS = 2_000;
/** A pause could outlast a hold, and a node refuses these last. */
const NEVER_PACED = ["report", "extend", "release", "commit"];

/** Looking for expired attempts visits them all, so it is done less often when there are many. */
const SWEEP_MS = 25;
const SWEEP_MS_PER_ENTRY = 0.001;
/** A timer's delay must fit in 32 bits. */
const MAX_TIMER_MS = 60_000;

/** Joins identical attempts, sends them in batches, and ends those that run out of time. */
export class Batcher {
  readonly #nodes: Nodes;
  readonly #http: Http;
  readonly #clientTimeoutMs: number;
  readonly #patience: Patience;
  readonly #batched = new Window(MAX_BATCH_SIZE, (entry) => this.#forget(entry));
  readonly #single = new Window(1, (entry) => this.#forget(entry));
  /** For calls that get longer, so that no other waits as long on a silent node. */
  readonly #patient = new Window(MAX_BATCH_SIZE, (entry) => this.#forget(entry));
  /** For copies, which must not wait behind the batches that a silent node has taken. */
  readonly #spare = new Window(MAX_BATCH_SIZE, (entry) => this.#forget(entry));
  readonly #pace: Pace;
  /** For the workspaces that a full node has refused, so that no other is held back. */
  readonly #paced: Window;
  readonly #windows: Window[];
  /** The latest entry under each key. Of two different requests with one key, one can be joined. */
  readonly #joinable = new Map<string, Entry>();
  readonly #underWay = new Set<Batch>();
  #sweepAt = Number.POSITIVE_INFINITY;
  #noSweepBefore = 0;
  #roundTripMs = 0;
  #flushIsNear = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(nodes: Nodes, http: Http, clientTimeoutMs = Number.POSITIVE_INFINITY) {
    this.#clientTimeoutMs = clientTimeoutMs;
    this.#nodes = nodes;
    this.#http = http;
    this.#patience = new Patience(nodes.urls);
    this.#pace = new Pace(clientTimeoutMs, MAX_BATCH_SIZE);
    this.#paced = new Window(MAX_BATCH_SIZE, (entry) => this.#forget(entry), this.#pace);
    this.#windows = [this.#batched, this.#paced, this.#patient, this.#single, this.#spare];
  }

  readonly add = (attempt: Attempt): void => {
    const { call } = attempt;
    const { workspaces } = this.#pace;
    const isPaced =
      workspaces.size > 0 &&
      isDecision(call) &&
      !NEVER_PACED.includes(call.op) &&
      workspaces.has(String(workspaceOf(call)));
    if (this.#clientTimeoutMs < SHORT_TIMEOUT_MS && (isPaced || this.#underWay.size > 0)) {
      // An answer that comes too late is work lost, which would keep the next one late too.
      const mostMs = (attempt.deadline - performance.now()) * 0.75;
      const keptBackMs = isPaced ? mostMs : Math.min(this.#roundTripMs * 1.25, mostMs);
      attempt.sendBy = Math.min(attempt.sendBy, attempt.deadline - keptBackMs);
    }
    this.#sweepAt = Math.min(this.#sweepAt, attempt.sendBy);
    this.#flushSoon();
    const joinKey = joinKeyOf(call);
    const found = joinKey === undefined ? undefined : this.#joinable.get(joinKey);
    const twin = found?.isWorthJoining && found.isSameRequest(call) ? found : undefined;
    if (twin && !isFinishOnly(call)) {
      twin.join(attempt);
    } else if (this.#unsent >= MAX_UNSENT) {
      drop(attempt, `${MAX_UNSENT} calls are waiting in this client`);
    } else {
      const entry = new Entry(attempt);
      if (twin && !twin.sent) {
        // The original is withdrawn, and its callers get the finish-only answer.
        this.#forget(twin);
        for (const original of twin.attempts.splice(0)) {
          entry.join(original);
        }
      } else if (joinKey !== undefined && !isFinishOnly(call)) {
        this.#joinable.set(joinKey, entry);
      }
      const usual = isPaced ? this.#paced : this.#batched;
      const window = getsLonger(attempt.timeouts) ? this.#patient : usual;
      (isDecision(call) ? window : this.#single).add(entry);
    }
  };

  /** Sends it to another node too. If the copy fails or is refused, it waits for its own answer. */
  addCopyOf(original: Attempt): void {
    const end = (answer: AnyAnswer) => {
      if (!isUndecided(answer) && resolvesDoubt(answer, original.call)) {
        // If it has not left yet, it need not.
        original.sendBy = 0;
        original.end(answer);
      }
    };
    if (this.#unsent < MAX_UNSENT) {
      original.wasCopied = true;
      this.#spare.add(new Entry({ ...original, end }));
      this.#sweepAt = Math.min(this.#sweepAt, original.sendBy);
      this.#flushSoon();
    }
  }

  get #unsent(): number {
    return this.#windows.reduce((sum, window) => sum + window.unsent, 0);
  }

  /** After the running code, so that calls made together leave together. */
  #flushSoon(): void {
    if (!this.#flushIsNear) {
      this.#flushIsNear = true;
      queueMicrotask(this.#flush);
    }
  }

  readonly #flush = (): void => {
    this.#flushIsNear = false;
    const now = performance.now();
    if (now >= Math.max(this.#sweepAt, this.#noSweepBefore)) {
      this.#sweep(now);
    }
    for (const window of this.#windows) {
      for (let entries = window.take(now); entries; entries = window.take(now)) {
        void this.#send(window, entries);
      }
    }
    const needsSweep = this.#unsent > 0 || [...this.#underWay].some((batch) => batch.needsSweeps);
    const wakeAt = Math.min(
      this.#batched.dueAt,
      this.#paced.dueAt,
      this.#patient.dueAt,
      this.#spare.dueAt,
      needsSweep ? Math.max(this.#sweepAt, this.#noSweepBefore) : Number.POSITIVE_INFINITY,
    );
    clearTimeout(this.#timer);
    if (Number.isFinite(wakeAt)) {
      this.#timer = setTimeout(this.#flush, Math.min(Math.ceil(wakeAt - now), MAX_TIMER_MS));
    }
  };

  async #send(window: Window, entries: Entry[]): Promise<void> {
    const node = window === this.#spare ? this.#nodes.spare : this.#nodes.current;
    const unanswered = new Map<string, number>();
    for (const { workspace } of entries) {
      unanswered.set(workspace, (unanswered.get(workspace) ?? 0) + 1);
    }
    let hasAnswer = false;
    const batch: Batch = new Batch(entries, node, this.#clientTimeoutMs, (entry, answer) => {
      if (!hasAnswer) {
        hasAnswer = true;
        const tookMs = performance.now() - batch.sentAt;
        this.#roundTripMs += (tookMs - this.#roundTripMs) / ROUND_TRIPS_REMEMBERED;
      }
      const left = (unanswered.get(entry.workspace) ?? 0) - 1;
      unanswered.set(entry.workspace, left);
      this.#answered(entry, answer, batch);
      if (left === 0) {
        window.releaseShare(entry.workspace);
        this.#flushSoon();
      }
    });
    batch.isPaced = window === this.#paced;
    this.#underWay.add(batch);
    const maxMs = this.#patience.msAfter(batch.mostTimeouts);
    this.#patience.learn(node, maxMs, await batch.send(this.#http, maxMs));
    this.#underWay.delete(batch);
    window.releaseBatch(entries);
    this.#flushSoon();
    if (this.#nodes.beginsProbe()) {
      await this.#probe(this.#nodes.own).catch(() => {});
    }
  }

  /** Asks whether that node is ready again, so that no call has to find out. */
  #probe(node: string): Promise<void> {
    const request = { url: `${node}/health/ready`, method: "GET", timeoutMs: PROBE_MS };
    const begin = (code: number) => {
      this.#nodes.current = code === 200 ? node : this.#nodes.current;
    };
    const headers = headersFor(this.#http, node);
    return this.#http.exchange({ ...request, headers }, { begin, read: () => {} });
  }

  #answered(entry: Entry, answer: AnyAnswer | undefined, batch: Batch): void {
    if (answer === undefined) {
      // One call can make the whole body unreadable, so each is now sent alone.
      entry.sent = false;
      this.#single.add(entry);
      this.#sweepAt = 0;
      return;
    }
    this.#forget(entry);
    if (batch.isAskedToLeave) {
      batch.isAskedToLeave = false;
      this.#nodes.askedToLeave(batch.node);
    }
    if (batch.hasFailed) {
      this.#nodes.fellSilent(batch.node, batch.sentAt);
    } else {
      this.#nodes.answered(batch.node, answer, batch.callsInATurn > 0);
    }
    if (batch.callsInATurn > 0 && this.#clientTimeoutMs < SHORT_TIMEOUT_MS) {
      this.#pace.heardFull(batch.callsInATurn, entry.workspace, answer);
    } else if (batch.isPaced) {
      this.#pace.end();
    }
    entry.end(answer, this.add);
  }

  #forget(entry: Entry): void {
    const joinKey = joinKeyOf(entry.first.call);
    if (joinKey !== undefined && this.#joinable.get(joinKey) === entry) {
      this.#joinable.delete(joinKey);
    }
  }

  #sweep(now: number): void {
    let next = Math.min(...this.#windows.map((window) => window.expire(now)));
    for (const batch of this.#underWay) {
      for (const entry of batch.unanswered) {
        next = Math.min(next, entry?.expire(now) ?? next);
      }
      if (batch.mayShowSilence(now) && this.#nodes.fellSilent(batch.node, batch.sentAt)) {
        batch.writeOffUnawaited();
      }
    }
    this.#sweepAt = next;
    this.#noSweepBefore = now + SWEEP_MS + this.#unsent * SWEEP_MS_PER_ENTRY;
  }
}
