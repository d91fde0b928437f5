import { type AnyAnswer, isUndecided } from "./replies.js";

const URL_PARTS = /^(https?:\/\/)(?:([^/?#]*)@)?([^@]+)$/;
/** How long a node is avoided that gave no response, or asked to be left. */
const SILENT_MS = 30_000;
/** A node that has decided a call this lately is working, whatever else it refuses. */
const WORKING_MS = 1_000;
/** No shorter wait shows that a node is silent, however short a caller's timeout. */
export const LEAST_SILENCE_MS = 500;
/** How many refusals in a row a node's earlier decisions can make up for. */
const MOST_CREDIT = 100;
/** Requests that were sent before a node fell silent may still wait there for this long. */
const LINGERING_MS = 3_000;
const NEVER = Number.NEGATIVE_INFINITY;

/**
 * Stays with one node until it fails, refuses or asks to be left, then tries the next. It goes back
 * to its `own` once that is ready, or restarts would leave all clients on one node.
 */
export class Nodes {
  current: string;
  own: string;
  /** Without any user and password, so that no message or log can show them. */
  readonly urls: string[];
  /** The `Authorization` header for each URL that had a user. */
  readonly logins = new Map<string, string>();
  readonly #silentAt = new Map<string, number>();
  readonly #askedAt = new Map<string, number>();
  readonly #decidedAt = new Map<string, number>();
  /** Moving opens connections, so one slow leader's refusals must not move every client. */
  readonly #credit = new Map<string, number>();
  #probeAt = 0;

  constructor(urls: string | readonly string[]) {
    const given = [urls].flat();
    const parts = given.map((url) => URL_PARTS.exec(url.replace(/\/$/, "")));
    if (parts.length === 0 || parts.includes(null)) {
      const shown = given.map((url) => url.replace(/.*@/, "...@"));
      throw new TypeError(`give one or more URLs such as http://127.0.0.1:7400, not "${shown}"`);
    }
    const bare = (parts as RegExpExecArray[]).map(([, scheme, login, rest]) => {
      if (login) {
        this.logins.set(`${scheme}${rest}`, basic(login));
      }
      return `${scheme}${rest}`;
    });
    // In an order of its own, or all the clients that leave a node would go to the same one.
    this.urls = [];
    for (const url of new Set(bare)) {
      this.urls.splice(Math.floor(Math.random() * (this.urls.length + 1)), 0, url);
    }
    this.own = `${this.urls[0]}`;
    this.current = this.own;
  }

  beginsProbe(): boolean {
    if (this.current === this.own || performance.now() < this.#probeAt) {
      return false;
    }
    this.#probeAt = performance.now() + SILENT_MS;
    return true;
  }

  /** A full node is deciding other calls, and asks to be left if another has more room. */
  answered(url: string, answer: AnyAnswer, isFull = false): void {
    const credit = this.#credit.get(url) ?? 0;
    this.#silentAt.delete(url);
    if (isFull || answer.ticket !== undefined || !isUndecided(answer)) {
      this.#decidedAt.set(url, performance.now());
      this.#credit.set(url, Math.min(credit + 1, MOST_CREDIT));
    } else if (msSince(this.#decidedAt.get(url)) > WORKING_MS) {
      this.#leave(url, true);
    } else if (answer.status !== "moving") {
      this.#credit.set(url, Math.max(credit - 1, 0));
      if (credit <= 1) {
        this.#leave(url, false);
      }
    }
  }

  /** False if it went on deciding other calls through that wait: only a workspace is slow. */
  fellSilent(url: string, askedAt: number): boolean {
    const now = performance.now();
    if (msSince(this.#decidedAt.get(url), now) < Math.max((now - askedAt) / 2, LEAST_SILENCE_MS)) {
      return false;
    }
    this.#silentAt.set(url, now);
    this.#leave(url, true);
    return true;
  }

  /** The client does not come back by itself, since that node stays ready meanwhile. */
  askedToLeave(url: string): void {
    this.#askedAt.set(url, performance.now());
    this.#leave(url, false);
    if (url === this.own) {
      this.own = this.current;
    }
  }

  /** The node for the copy of a call whose answer is overdue. */
  get spare(): string {
    const best = this.#nextBest;
    return msSince(this.#silentAt.get(best)) < LINGERING_MS ? this.current : best;
  }

  #leave(url: string, evenForSilent: boolean): void {
    const best = url === this.current ? this.#nextBest : url;
    const isAvoided = (at: Map<string, number>) => msSince(at.get(best)) < SILENT_MS;
    if (best !== url && (evenForSilent || ![this.#silentAt, this.#askedAt].some(isAvoided))) {
      this.current = best;
      this.#probeAt = performance.now() + SILENT_MS;
    }
  }

  get #nextBest(): string {
    const [at, now] = [this.urls.indexOf(this.current), performance.now()];
    const others = [...this.urls.slice(at + 1), ...this.urls.slice(0, at)];
    // The sort is stable, so silence counts most.
    for (const times of [this.#askedAt, this.#silentAt]) {
      others.sort((a, b) => msSince(times.get(b), now) - msSince(times.get(a), now));
    }
    return others[0] ?? this.current;
  }
}

function msSince(at = NEVER, now = performance.now()): number {
  return Math.min(now - at, SILENT_MS);
}

function basic(login: string): string {
  const pair = decodeURIComponent(login.includes(":") ? login : `${login}:`);
  return `Basic ${btoa(String.fromCharCode(...new TextEncoder().encode(pair)))}`;
}
