import type { Amounts, Labels, Per, Period } from "./answers.js";
import type { Prices } from "./prices.js";
import type { Tracer } from "./tracing.js";

export interface ClientOptions {
  /** A bearer token. */
  token?: string;
  /**
   * How long a call is resent; 10,000 unless given. A charge or reservation still in doubt is
   * then resent finish-only for up to 2,000 more.
   */
  timeoutMs?: number;
  /**
   * Replaces the global `fetch`, for example to trust a private authority. It might resend, so a
   * write that it has sent ends `unknown` rather than `busy`, `moving` or refused.
   */
  fetch?: typeof fetch;
  /** Lets the scopes that have `uncheckedAfterMs` run while no decision comes. */
  unchecked?: UncheckedOptions;
  /** With an OpenTelemetry tracer, each call has a span under its caller's. */
  tracer?: Tracer;
}

export interface UncheckedOptions {
  /** Caps the work in this process that no limit has checked and that is not billed yet. */
  atMost: Amounts;
  /** Keeps their bills: a folder, or a function that takes each for `settle`, and is awaited. */
  spool: string | ((bill: string) => unknown);
}

export interface DecisionOptions {
  /** Adds `usage`, read after the decision. */
  includeUsage?: boolean;
}

/** A workspace's subject, such as a user or a team, and perhaps one of that subject's members. */
export interface Party {
  subject: string;
  member?: string;
}

/** One subject's or member's own size of a limit. A `limit` of null ends the override. */
export interface Override extends Party {
  name: string;
  limit: number | null;
}

export interface CheckOptions extends DecisionOptions, Partial<Party> {}

export interface CommitOptions extends DecisionOptions {
  /** When the call was first sent, if not now. */
  firstSentAt?: Date;
}

export interface ReportOptions extends CommitOptions {
  /** Keeps an open hold for this long; 60,000 unless given. */
  ttlMs?: number;
  /** Commits the totals. */
  final?: boolean;
  /** Grows an open hold to these amounts, all or none. */
  hold?: Amounts;
}

export interface RecordOptions extends CommitOptions, Partial<Party> {
  /** Made for you unless given. */
  key?: string;
  /** Up to four, for its line item. */
  labels?: Labels;
}

export interface ChargeOptions extends RecordOptions {
  /** Learns what became of the key, and closes it if nothing did. */
  finishOnly?: boolean;
}

export interface ReserveOptions extends ChargeOptions {
  /** 60,000 unless given. */
  ttlMs?: number;
  /** While the hold is open, a reserve of its key by another owner is a `conflict`. */
  owner?: string;
}

export interface ScopeOptions extends Omit<ReserveOptions, "finishOnly" | "owner"> {
  /** If it aborts before the work starts, its reason is thrown. Any hold is released. */
  signal?: AbortSignal;
  /** The work may run without a decision once it has waited this long. It takes no `key` then. */
  uncheckedAfterMs?: number;
  /** Adds a money meter, and the labels `model` and `price_version`. */
  prices?: Prices;
  /** Grows the hold in such steps as the work needs, and stops the work if it cannot. */
  growBy?: Amounts;
}

export interface UsageOptions {
  /** An instant in the periods wanted, if not now. */
  at?: Date;
  /** Adds the deleted limits that have usage or open holds in their period. */
  includeDeleted?: boolean;
}

export interface InvoiceOptions {
  /** Only the limits of this name. */
  name?: string;
  /** Only the limits with this period. */
  period?: Period;
}

export interface FeedOptions {
  /** The `next_cursor` of the last page, which must have had the same workspace and part. */
  cursor?: string;
  workspace?: string;
  /** Such as `"3/16"`. */
  part?: string;
  pageSize?: number;
}

/** An option that is left out keeps its value. 0 or `[]` turns off an alert or the rollover. */
export interface LimitOptions {
  limit: number;
  period: Period;
  meter?: string;
  /** Who has a counter of their own; the workspace unless given. */
  per?: Per;
  /** How many units one period has; 1 unless given. */
  every?: number;
  /** Counts the last period's work, and never starts again. */
  sliding?: boolean;
  /** Denies nothing, and counts work beyond the limit as overage. */
  soft?: boolean;
  /** Percentages of the limit at which the webhook is told. */
  alertAt?: readonly number[];
  /** The webhook is told when less than this is unspent. */
  alertBelow?: number;
  /** A period's unspent size becomes credit, up to this balance. */
  rollover?: number;
  timeZone?: string;
  anchor?: Date | "none";
  ifVersion?: number;
  /** Lets the other fields change too. */
  replace?: boolean;
}

export type PlanLimits = Readonly<Record<string, Omit<LimitOptions, "ifVersion" | "replace">>>;

export interface PlanOptions {
  /** Makes it the plan that new workspaces get. */
  default?: boolean;
  itemise?: boolean;
  ifVersion?: number;
}

export interface WorkspaceOptions {
  plan?: string;
  anchor?: Date;
  timeZone?: string;
  itemise?: boolean;
  suspended?: boolean;
  /** An instant to wait for. */
  from?: Date;
  ifVersion?: number;
}

export interface DeleteWorkspaceOptions {
  /** Also forgets it, once its last key has expired. */
  purge?: boolean;
  ifVersion?: number;
}
