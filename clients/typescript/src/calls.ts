import type {
  Amounts,
  Answer,
  Balance,
  Change,
  Changes,
  Check,
  Decision,
  Extension,
  FeedPage,
  Found,
  Grant,
  HistoryRow,
  Keyed,
  Limit,
  MembersPage,
  Plan,
  Recording,
  Refund,
  Report,
  Settlement,
  SubjectsPage,
  Usage,
  WorkspaceSettings,
} from "./answers.js";
import { numberFor } from "./call-numbers.js";
import type {
  ChargeOptions,
  CheckOptions,
  CommitOptions,
  DecisionOptions,
  DeleteWorkspaceOptions,
  FeedOptions,
  InvoiceOptions,
  LimitOptions,
  Override,
  Party,
  PlanLimits,
  PlanOptions,
  RecordOptions,
  ReportOptions,
  ReserveOptions,
  UsageOptions,
  WorkspaceOptions,
} from "./options.js";
import type { AnyAnswer } from "./replies.js";
import {
  type Argument,
  type Call,
  changeKeyOf,
  type Decide,
  type Fields,
  fieldsOf,
  fieldsOfEach,
  fieldsOfOverrides,
  InvalidArgument,
  newKey,
  pathOfParty,
  segmentsOf,
} from "./request.js";

type Ok<Result> = Answer<{ status: "ok" } & Result>;
type Changed<Result> = Keyed<{ status: "ok" } & Result>;

const COMMON: Argument[] = ["includeUsage", "firstSentAt"];
const LIMIT: Argument[] = [
  "limit",
  "period",
  "meter",
  "per",
  "every",
  "sliding",
  "soft",
  "alertAt",
  "alertBelow",
  "rollover",
  "timeZone",
  "anchor",
];
const WORKSPACE: Argument[] = ["plan", "anchor", "timeZone", "itemise", "suspended", "from"];
const PARTY: Argument[] = ["subject", "member"];
const OPTIONS: Record<Decide, Argument[]> = {
  charge: ["key", ...PARTY, "labels", "finishOnly", ...COMMON],
  reserve: ["key", ...PARTY, "labels", "finishOnly", "ttlMs", "owner", ...COMMON],
  record: ["key", ...PARTY, "labels", ...COMMON],
  commit: COMMON,
  report: ["ttlMs", "final", "hold", ...COMMON],
  release: COMMON,
  extend: COMMON,
  check: [...PARTY, ...COMMON],
  refund: COMMON,
  lookup: COMMON,
};

let lastInstant = { ms: 0, text: "" };

/** Formatting a date costs as much as the rest of building a call, so the last one is kept. */
function nowAsText(): string {
  const ms = Date.now();
  if (ms !== lastInstant.ms) {
    lastInstant = { ms, text: new Date(ms).toISOString() };
  }
  return lastInstant.text;
}

/** The API's calls. Every one resolves to an answer, whatever the network does. */
export class Calls {
  readonly #send: (call: Call) => Promise<AnyAnswer>;

  constructor(send: (call: Call) => Promise<AnyAnswer>) {
    this.#send = send;
  }

  /** Checks and charges, at most once for the key. */
  charge(workspace: string, amounts: Amounts, options?: ChargeOptions): Promise<Decision> {
    return this.#decide("charge", { workspace, amounts }, options);
  }

  /** Checks and holds. `withReservation` does this and the settling for you. */
  reserve(workspace: string, amounts: Amounts, options?: ReserveOptions): Promise<Decision> {
    return this.#decide("reserve", { workspace, amounts }, options);
  }

  /** Turns a hold into usage: these amounts of every reserved meter, or else all of it. */
  commit(
    workspace: string,
    key: string,
    amounts?: Amounts,
    options?: CommitOptions,
  ): Promise<Settlement> {
    return this.#decide("commit", { workspace, key, amounts }, options);
  }

  /** Gives a hold's total work so far, on every reserved meter. The highest totals are billed. */
  report(
    workspace: string,
    key: string,
    amounts: Amounts,
    options?: ReportOptions,
  ): Promise<Report> {
    return this.#decide("report", { workspace, key, amounts }, options);
  }

  /** Bills work that is already done, once for the key. What does not fit is `overage`. */
  record(workspace: string, amounts: Amounts, options?: RecordOptions): Promise<Recording> {
    return this.#decide("record", { workspace, amounts }, options);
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
    return this.#decide("extend", { workspace, key, ttlMs }, options);
  }

  /** Whether the amounts would fit now. Changes nothing. */
  check(workspace: string, amounts: Amounts, options?: CheckOptions): Promise<Check> {
    return this.#decide("check", { workspace, amounts }, options);
  }

  /** Takes a billed key's work off the invoice, once: these amounts, or else all of it. */
  refund(
    workspace: string,
    key: string,
    amounts?: Amounts,
    options?: DecisionOptions,
  ): Promise<Refund> {
    return this.#decide("refund", { workspace, key, amounts }, options);
  }

  /** What was decided for a key. Changes nothing. */
  lookup(workspace: string, key: string, options?: DecisionOptions): Promise<Keyed<Found>> {
    return this.#decide("lookup", { workspace, key }, options);
  }

  /** The figures of the current periods, or of those that hold `at`. A `Date` stands for `{ at }`. */
  usage(workspace: string, options: Date | UsageOptions = {}): Promise<Ok<{ usage: Usage[] }>> {
    const given = options instanceof Date ? { at: options } : options;
    return this.#ask(() => ({
      op: "usage",
      method: "GET",
      segments: segmentsOf(workspace, "usage"),
      query: fieldsOf(given, ["at", "includeDeleted"]),
    }));
  }

  /** The figures of a subject or of its member. `at` may lie in this period or the last. */
  subjectUsage(workspace: string, party: Party, at?: Date): Promise<Ok<{ usage: Usage[] }>> {
    return this.#ask(() => ({
      op: "usage",
      method: "GET",
      segments: segmentsOf(workspace, ...pathOfParty(party), "usage"),
      query: fieldsOf(party, PARTY, fieldsOf({ at }, ["at"])),
    }));
  }

  /** A page of the subjects that have usage or an override. */
  subjects(workspace: string, cursor?: string, pageSize?: number): Promise<Ok<SubjectsPage>> {
    return this.#ask(() => ({
      op: "subjects",
      method: "GET",
      segments: segmentsOf(workspace, "subjects"),
      query: fieldsOf({ cursor, pageSize }, ["cursor", "pageSize"]),
    }));
  }

  /** A page of a subject's members that have usage or an override. */
  members(
    workspace: string,
    subject: string,
    cursor?: string,
    pageSize?: number,
  ): Promise<Ok<MembersPage>> {
    return this.#ask(() => ({
      op: "members",
      method: "GET",
      segments: segmentsOf(workspace, ...pathOfParty({ subject }), "members"),
      query: fieldsOf({ subject, cursor, pageSize }, ["subject", "cursor", "pageSize"]),
    }));
  }

  /** The figures of every period that ends in that window, also of deleted limits. */
  invoice(
    workspace: string,
    endedFrom: Date,
    endedBefore: Date,
    options: InvoiceOptions = {},
  ): Promise<Ok<{ usage: Usage[] }>> {
    const window = { endedFrom: endedFrom ?? null, endedBefore };
    return this.#ask(() => ({
      op: "usage",
      method: "GET",
      segments: segmentsOf(workspace, "usage"),
      query: fieldsOf(options, ["name", "period"], fieldsOf(window, ["endedFrom", "endedBefore"])),
    }));
  }

  /** The next line items. Following `next_cursor` gives each exactly once. */
  feed(options: FeedOptions = {}): Promise<Ok<FeedPage>> {
    return this.#ask(() => ({
      op: "feed",
      method: "GET",
      query: fieldsOf(options, ["cursor", "workspace", "part", "pageSize"]),
    }));
  }

  /** Itemised usage over time. `group` names the labels to tell apart, with commas between. */
  history(
    workspace: string,
    by: "hour" | "day",
    group?: string,
  ): Promise<Ok<{ history: HistoryRow[] }>> {
    return this.#ask(() => ({
      op: "history",
      method: "GET",
      segments: segmentsOf(workspace, "usage", "history"),
      query: fieldsOf({ by, group }, ["by", "group"]),
    }));
  }

  limits(workspace: string): Promise<Ok<{ limits: Limit[] }>> {
    return this.#ask(() => ({
      op: "limits",
      method: "GET",
      segments: segmentsOf(workspace, "limits"),
    }));
  }

  /** Creates a limit or changes its size, once for the key. With `replace`, anything may change. */
  putLimit(
    workspace: string,
    name: string,
    options: LimitOptions,
    key: string = crypto.randomUUID(),
  ): Promise<Change> {
    return this.#askWithKey(key, () => ({
      op: "putLimit",
      method: "PUT",
      segments: segmentsOf(workspace, "limits", name),
      body: fieldsOf(options, [...LIMIT, "ifVersion", "replace"]),
      changeKey: changeKeyOf(key),
    }));
  }

  deleteLimit(
    workspace: string,
    name: string,
    ifVersion?: number,
    key: string = crypto.randomUUID(),
  ): Promise<Change> {
    return this.#askWithKey(key, () => ({
      op: "deleteLimit",
      method: "DELETE",
      segments: segmentsOf(workspace, "limits", name),
      query: fieldsOf({ ifVersion }, ["ifVersion"]),
      changeKey: changeKeyOf(key),
    }));
  }

  /** Gives one subject or member its own size of a limit. Null ends the override. */
  overrideLimit(
    workspace: string,
    party: Party,
    name: string,
    limit: number | null,
    key: string = crypto.randomUUID(),
  ): Promise<Change> {
    return this.#askWithKey(key, () => ({
      op: "overrideLimit",
      method: limit === null ? "DELETE" : "PUT",
      segments: segmentsOf(workspace, ...pathOfParty(party), "limits", name),
      query: fieldsOf(party, PARTY),
      body: limit === null ? undefined : fieldsOf({ limit }, ["limit"]),
      changeKey: changeKeyOf(key),
    }));
  }

  /** Sets or ends up to 1,000 overrides of up to 250 subjects. */
  overrideLimits(
    workspace: string,
    overrides: readonly Override[],
    key: string = crypto.randomUUID(),
  ): Promise<Changes> {
    return this.#askWithKey(key, () => ({
      op: "overrideLimits",
      method: "POST",
      segments: segmentsOf(workspace, "overrides"),
      body: { overrides: fieldsOfOverrides(overrides) },
      changeKey: changeKeyOf(key),
    }));
  }

  /** The limit's grants that have something left, and any credit that has expired unspent. */
  grants(workspace: string, name: string): Promise<Ok<{ grants: Balance[]; expired?: Balance[] }>> {
    return this.#ask(() => ({
      op: "grants",
      method: "GET",
      segments: segmentsOf(workspace, "limits", name, "grants"),
    }));
  }

  /** Takes back what is unspent of the grant with that key. */
  takeBack(
    workspace: string,
    name: string,
    key: string,
  ): Promise<Keyed<{ status: "taken_back"; amount: number }>> {
    // In a path, a key's dots could be taken for steps.
    const isDotted = typeof key === "string" && key.includes(".") && !/\p{Surrogate}/u.test(key);
    return this.#askWithKey(key, () => ({
      op: "takeBack",
      method: "DELETE",
      segments: segmentsOf(workspace, "limits", name, "grants", isDotted ? "-" : key),
      ...(isDotted && { query: { key } }),
    }));
  }

  /** Adds to this period's limit, once for the key. With `expiresAt` it outlasts that period. */
  grant(
    workspace: string,
    name: string,
    amount: number,
    key: string = crypto.randomUUID(),
    expiresAt?: Date | "never",
  ): Promise<Grant> {
    const expiry = () =>
      expiresAt === "never" ? { expires_at: expiresAt } : fieldsOf({ expiresAt }, ["expiresAt"]);
    return this.#askWithKey(key, () => ({
      op: "grant",
      method: "POST",
      segments: segmentsOf(workspace, "limits", name, "grants"),
      body: fieldsOf({ key, amount }, ["key", "amount"], expiry()),
    }));
  }

  /** Creates or edits a plan. Its workspaces change only when it is applied. */
  putPlan(
    name: string,
    limits: PlanLimits,
    options: PlanOptions = {},
    key: string = crypto.randomUUID(),
  ): Promise<Changed<Plan>> {
    return this.#askWithKey(key, () => ({
      op: "plan",
      method: "PUT",
      segments: segmentsOf(name),
      body: fieldsOf(options, ["default", "itemise", "ifVersion"], {
        limits: fieldsOfEach(limits, LIMIT),
      }),
      changeKey: changeKeyOf(key),
    }));
  }

  plan(name: string): Promise<Ok<Plan>> {
    return this.#ask(() => ({ op: "plan", method: "GET", segments: segmentsOf(name) }));
  }

  plans(): Promise<Ok<{ plans: Plan[] }>> {
    return this.#ask(() => ({ op: "plans", method: "GET" }));
  }

  /** Begins to give it to its workspaces. That goes on while the plan is `applying`. */
  applyPlan(name: string, key: string = crypto.randomUUID()): Promise<Changed<Plan>> {
    return this.#askWithKey(key, () => ({
      op: "plan",
      method: "POST",
      segments: segmentsOf(name, "apply"),
      body: {},
      changeKey: changeKeyOf(key),
    }));
  }

  /** Its workspaces keep their limits. */
  deletePlan(name: string, key: string = crypto.randomUUID()): Promise<Changed<Plan>> {
    return this.#askWithKey(key, () => ({
      op: "plan",
      method: "DELETE",
      segments: segmentsOf(name),
      changeKey: changeKeyOf(key),
    }));
  }

  /** Changes a workspace in one step. What is left out stays. */
  putWorkspace(
    workspace: string,
    options: WorkspaceOptions,
    key: string = crypto.randomUUID(),
  ): Promise<Changed<WorkspaceSettings>> {
    return this.#askWithKey(key, () => ({
      op: "workspace",
      method: "PUT",
      segments: segmentsOf(workspace),
      body: fieldsOf(options, [...WORKSPACE, "ifVersion"]),
      changeKey: changeKeyOf(key),
    }));
  }

  workspace(workspace: string, includeDeleted = false): Promise<Ok<WorkspaceSettings>> {
    return this.#ask(() => ({
      op: "workspace",
      method: "GET",
      segments: segmentsOf(workspace),
      query: fieldsOf({ includeDeleted }, ["includeDeleted"]),
    }));
  }

  /** Deletes all its limits, and keeps its usage. */
  deleteWorkspace(
    workspace: string,
    options: DeleteWorkspaceOptions = {},
    key: string = crypto.randomUUID(),
  ): Promise<Changed<WorkspaceSettings>> {
    return this.#askWithKey(key, () => ({
      op: "workspace",
      method: "DELETE",
      segments: segmentsOf(workspace),
      query: fieldsOf(options, ["purge", "ifVersion"]),
      changeKey: changeKeyOf(key),
    }));
  }

  async #askWithKey<Result>(key: string, build: () => Call): Promise<Result> {
    return { ...(await this.#ask<Result>(build)), key };
  }

  async #decide<Result>(
    op: Decide,
    required: Fields,
    options: RecordOptions = {},
  ): Promise<Result> {
    const key = OPTIONS[op].includes("key")
      ? (options?.key ?? newKey(options?.subject))
      : required.key;
    const answer = await this.#ask<Fields>(() => {
      const body = { key, first_sent_at: nowAsText() };
      fieldsOf(required, Object.keys(required) as Argument[], body);
      fieldsOf(options, OPTIONS[op], body);
      return { op, method: "POST", body, number: numberFor(op) };
    });
    answer.key = key;
    if (op === "charge" || op === "reserve" || op === "check") {
      answer.allowed = answer.status === "allowed";
    }
    return answer as Result;
  }

  #ask<Result>(build: () => Call): Promise<Result> {
    try {
      return this.#send(build()) as Promise<Result>;
    } catch (error) {
      return error instanceof InvalidArgument
        ? Promise.resolve({ status: "invalid", message: error.message } as Result)
        : Promise.reject(error);
    }
  }
}
