/** Answers have the HTTP API's own fields. Instants are RFC 3339 strings. */

/** Whole numbers by meter. */
export type Amounts = Readonly<Record<string, number>>;
export type Labels = Readonly<Record<string, string>>;
export type Per = "workspace" | "subject" | "member";
export type Period =
  "second" | "minute" | "hour" | "day" | "week" | "month" | "year" | "lifetime" | "concurrent";
export type HoldState = "open" | "committed" | "released" | "expired";

export interface Usage {
  name: string;
  meter: string;
  limit: number;
  /** 0 for a sliding limit, which has `in_window`. */
  used: number;
  in_window?: number;
  /** The limit admits work for which it has no room. */
  soft?: true;
  held: number;
  remaining: number;
  /** Work that was reported and did not fit, so `used + overage` is all the work. */
  overage: number;
  /** By the refunds made in this period. */
  refunded: number;
  /** These five are in a final row in which grants or credit had a part. Refunded work is left out. */
  from_size?: number;
  from_grants?: number;
  from_credit?: number;
  credit_expired?: number;
  credit_left?: number;
  next_limit?: number;
  period_start: string;
  period_end: string | null;
  final: boolean;
  deleted?: true;
}

export interface Limit {
  name: string;
  limit: number;
  period: Period;
  meter: string;
  time_zone: string;
  anchor?: string;
  per?: Per;
  every?: number;
  sliding?: true;
  soft?: true;
  alert_at?: number[];
  alert_below?: number;
  rollover?: number;
  version: number;
}

export interface SubjectsPage {
  subjects: { subject: string; usage: Usage[] }[];
  /** Null on the last page. */
  next_cursor: string | null;
}

export interface MembersPage {
  members: {
    /** Null if its last work or override is from before release 0.8.0, which kept no name. */
    member: string | null;
    usage: Usage[];
    /** Its own sizes, by limit. */
    overrides: Amounts;
  }[];
  subject_overrides: Amounts;
  /** Null on the last page. */
  next_cursor: string | null;
}

/** What is left of a grant. */
export interface Balance {
  key: string;
  amount: number;
  left: number;
  /** An instant, or `never`. */
  expires_at: string;
}

export interface Plan {
  name: string;
  /** Left out of the answer to a deletion or an apply. */
  limits?: Record<string, Omit<Limit, "name" | "version">>;
  default: boolean;
  itemise: boolean;
  applying: boolean;
  /** How many workspaces could not take it in the last apply. */
  skipped?: number;
  version: number;
}

export interface WorkspaceSettings {
  plan: string | null;
  plan_version?: number;
  anchor?: string;
  time_zone?: string;
  itemise: boolean;
  suspended: boolean;
  deleted?: true;
  purging?: boolean;
  pending?: PendingChange;
  version: number;
}

/** A change that waits for its instant. `refused` says why it could not be made then. */
export interface PendingChange {
  from: string;
  plan?: string;
  plan_version?: number;
  anchor?: string;
  time_zone?: string;
  itemise?: boolean;
  suspended?: boolean;
  refused?: string;
}

/** One line item. */
export interface FeedRow {
  id: string;
  type: "billed" | "refunded";
  workspace: string;
  key: string;
  amounts: Amounts;
  /** Says which period counts it. */
  decided_at: string;
  subject?: string;
  member?: string;
  labels?: Labels;
}

export interface FeedPage {
  rows: FeedRow[];
  next_cursor: string;
  /** Every row that was made before this has now been given. */
  complete_through: string;
  /** If false, wait a moment before asking again. */
  has_more: boolean;
}

/** The itemised usage of one hour or day, under some labels. */
export interface HistoryRow {
  start: string;
  labels: Labels;
  amounts: Amounts;
}

/** No decision. After `moving` or `busy` nothing was charged; after `unknown` it may have been. */
export interface Undecided {
  status: "moving" | "busy" | "unknown";
  message: string;
  retry_after_ms: number;
  /** The refusal of a write's only attempt, which `fetch` may have sent twice unseen. */
  cause?: Rejected;
}

/** Nothing changed. The client does not resend, though a limit or a hold may appear later. */
export interface Rejected {
  status:
    | "conflict"
    | "mismatch"
    | "no_limit"
    | "not_found"
    | "too_old"
    | "invalid"
    | "unauthorized"
    | "forbidden";
  message: string;
  hold?: HoldState;
  /** The meter that has `no_limit`. */
  meter?: string;
}

export interface Allowed {
  status: "allowed";
  decided_at: string;
  hold?: HoldState;
  expires_at?: string;
}

export interface Denied {
  status: "denied";
  decided_at: string;
  /** A suspended workspace's denial names no limit. */
  limit?: string;
  suspended?: true;
  resets_at: string | null;
  /** How long until the amounts would fit. It is absent if no wait helps. */
  retry_after_ms?: number;
  /** One of these is present if the limit is that subject's or that member's. */
  subject?: string;
  member?: string;
}

export interface Committed {
  status: "committed";
  /** Only for a record, or for work that was reported after its hold had ended. */
  decided_at?: string;
  amounts: Amounts;
  shortfall?: Amounts;
  /** All of the key's work that has been billed, with any shortfall. */
  billed?: Amounts;
}

export interface Reported {
  status: "reported";
  /** The highest totals so far. */
  amounts: Amounts;
  hold: HoldState;
  expires_at: string;
  /** Only if work was billed after the hold had ended. */
  decided_at?: string;
  /** Only if the report asked for a larger `hold`. */
  grown?: boolean;
}

export interface Found {
  status: "found";
  decision: "allowed" | "denied" | "voided";
  suspended?: true;
  subject?: string;
  member?: string;
  amounts: Amounts;
  decided_at: string;
  hold?: HoldState;
  expires_at?: string;
  /** The highest totals of an open hold's reports, which are not billed yet. */
  reported?: Amounts;
  committed?: Amounts;
  billed?: Amounts;
  refunded?: Amounts;
  returned?: Record<string, number>;
  refunded_at?: string;
  shortfall?: Amounts;
  /** The limit that denied it, or in a lookup one that its work passed. */
  limit?: string;
}

/** Any call can end undecided or rejected. */
export type Answer<Outcome> = Outcome | Undecided | Rejected;

/** An answer with its request's key, to resend or look up a call that ended `unknown`. */
export type Keyed<Outcome> = Answer<Outcome> & { key: string; replayed?: true; usage?: Usage[] };

/** Go ahead only if `allowed` is true. */
export type Decision = Keyed<Allowed | Denied | { status: "voided" }> & { allowed: boolean };
export type Settlement = Keyed<Committed | { status: "released" | "expired" }>;
export type Report = Keyed<Reported | Committed>;
export type Recording = Keyed<Committed | { status: "voided" }>;
export type Extension = Keyed<{ status: "extended"; expires_at: string } | { status: "expired" }>;
export type Refund = Keyed<{
  status: "refunded";
  amounts: Amounts;
  decided_at: string;
  /** By limit, the room that it gave back. */
  returned?: Record<string, number>;
}>;
export type Grant = Keyed<{ status: "granted"; amount: number; period_start: string }>;
export type Change = Keyed<{ status: "ok" } & Limit>;
/** Each override is made or refused alone, so look at each of the `answers`. */
export type Changes = Keyed<{ status: "ok"; answers: Answer<{ status: "ok" } & Limit>[] }>;
export type Check = Answer<Allowed | Denied> & { allowed: boolean; usage?: Usage[] };
