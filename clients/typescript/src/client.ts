import type {
  Amounts,
  Answer,
  Check,
  Decision,
  Extension,
  Found,
  Grant,
  Keyed,
  Limit,
  Period,
  Settlement,
  Usage,
} from "./answers.js";
import { type ClientOptions, Resender } from "./resender.js";
import { Reservation } from "./reservation.js";

export interface DecisionOptions {
  /** Adds `usage`, read after the decision. */
  includeUsage?: boolean;
}

export interface ChargeOptions extends DecisionOptions {
  /** Made for you unless given. */
  key?: string;
  /** Learns what became of the key, and closes it if nothing did. */
  finishOnly?: boolean;
  /** When the key was first sent, if not now. */
  firstSentAt?: Date;
}

export interface ReserveOptions extends ChargeOptions {
  /** 60,000 unless given. */
  ttlMs?: number;
}

export interface LimitOptions {
  limit: number;
  period: Period;
  meter?: string;
  timeZone?: string;
  anchor?: Date;
  ifVersion?: number;
}

type Ok<Fields> = Answer<{ status: "ok" } & Fields>;

/** A client of one cluster. Every call resolves to an answer, whatever the network does. */
export class Client {
  readonly #resender: Resender;

  /** @param urls one or more nodes */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    this.#resender = new Resender(urls, options);
  }

  /** Checks and charges, at most once for the key. */
  charge(workspace: string, amounts: Amounts, options: ChargeOptions = {}): Promise<Decision> {
    return this.#admit("charge", { workspace, amounts }, options);
  }

  /** Checks and holds. `withReservation` does this and the settling for you. */
  reserve(workspace: string, amounts: Amounts, options: ReserveOptions = {}): Promise<Decision> {
    return this.#admit("reserve", { workspace, amounts, ttl_ms: options.ttlMs }, options);
  }

  /**
   * Reserves, runs the work, and settles as `Reservation` describes. Throws `RefusedError` without
   * running the work unless the hold is open, and after it if the hold could not be committed.
   */
  async withReservation<T>(
    workspace: string,
    amounts: Amounts,
    options: Pick<ReserveOptions, "key" | "ttlMs">,
    work: (hold: Reservation) => T | Promise<T>,
  ): Promise<T> {
    const reserved = await this.reserve(workspace, amounts, options);
    const calls = {
      extend: (ttlMs: number) => this.extend(workspace, reserved.key, ttlMs),
      commit: (used?: Amounts) => this.commit(workspace, reserved.key, used),
      release: () => this.release(workspace, reserved.key),
    };
    return Reservation.run(reserved, amounts, calls, work);
  }

  /** Turns a hold into usage: these amounts of every reserved meter, or else all of it. */
  commit(
    workspace: string,
    key: string,
    amounts?: Amounts,
    options?: DecisionOptions,
  ): Promise<Settlement> {
    return this.#decide("commit", { workspace, key, amounts }, options);
  }

  /** Gives a hold back. */
  release(workspace: string, key: string, options?: DecisionOptions): Promise<Settlement> {
    return this.#decide("release", { workspace, key }, options);
  }

  /** Keeps a hold for at least `ttlMs` from now. */
  extend(
    workspace: string,
    key: string,
    ttlMs: number,
    options?: DecisionOptions,
  ): Promise<Extension> {
    return this.#decide("extend", { workspace, key, ttl_ms: ttlMs }, options);
  }

  /** Whether the amounts would fit now. Changes nothing. */
  async check(workspace: string, amounts: Amounts, options?: DecisionOptions): Promise<Check> {
    const answer = await this.#decide<Check>("check", { workspace, amounts }, options);
    return { ...answer, allowed: answer.status === "allowed" };
  }

  /** What was decided for a key. Changes nothing. */
  lookup(workspace: string, key: string, options?: DecisionOptions): Promise<Keyed<Found>> {
    return this.#decide("lookup", { workspace, key }, options);
  }

  /** The figures of the current periods, or of those that hold `at`. */
  usage(workspace: string, at?: Date): Promise<Ok<{ usage: Usage[] }>> {
    const query = at === undefined ? "" : `?at=${at.toISOString()}`;
    return this.#resender.send({ method: "GET", path: pathOf(workspace, "usage") + query });
  }

  limits(workspace: string): Promise<Ok<{ limits: Limit[] }>> {
    return this.#resender.send({ method: "GET", path: pathOf(workspace, "limits") });
  }

  /** Creates a limit or changes its size. */
  putLimit(workspace: string, name: string, options: LimitOptions): Promise<Ok<Limit>> {
    const { timeZone, ifVersion, anchor, ...rest } = options;
    const body = {
      ...rest,
      anchor: anchor?.toISOString(),
      time_zone: timeZone,
      if_version: ifVersion,
    };
    return this.#resender.send({ method: "PUT", path: pathOf(workspace, "limits", name), body });
  }

  deleteLimit(workspace: string, name: string, ifVersion?: number): Promise<Ok<Limit>> {
    const query = ifVersion === undefined ? "" : `?if_version=${ifVersion}`;
    return this.#resender.send({
      method: "DELETE",
      path: pathOf(workspace, "limits", name) + query,
    });
  }

  /** Adds to this period's limit, once for the key. */
  async grant(
    workspace: string,
    name: string,
    amount: number,
    key: string = crypto.randomUUID(),
  ): Promise<Grant> {
    const path = pathOf(workspace, "limits", name, "grants");
    return {
      ...(await this.#resender.send<Grant>({ method: "POST", path, body: { key, amount } })),
      key,
    };
  }

  async #admit(op: string, fields: object, options: ReserveOptions): Promise<Decision> {
    const {
      key = crypto.randomUUID(),
      finishOnly,
      firstSentAt,
      includeUsage,
      ttlMs: _,
      ...unknown
    } = options;
    // Options that we do not know go to the server, which refuses them: a typo must not charge.
    const body = { ...unknown, ...fields, key, finish_only: finishOnly };
    const answer = await this.#decide<Decision>(op, body, { includeUsage, firstSentAt });
    return { ...answer, allowed: answer.status === "allowed" };
  }

  async #decide<Result>(
    op: string,
    fields: Record<string, unknown>,
    options: ChargeOptions = {},
  ): Promise<Result> {
    const body = {
      ...fields,
      include_usage: options.includeUsage,
      first_sent_at: (options.firstSentAt ?? new Date()).toISOString(),
    };
    const answer = await this.#resender.send<object>({ method: "POST", path: `/v1/${op}`, body });
    return { ...answer, key: fields.key } as Result;
  }
}

function pathOf(...segments: string[]): string {
  return `/v1/workspaces/${segments.map(encodeURIComponent).join("/")}`;
}
