/**
 * Turns arguments into a request. JSON and URLs drop or convert what they cannot carry, so types
 * are checked here. The node checks the values.
 */

import type { Override, Party } from "./options.js";

export type Decide =
  | "charge"
  | "reserve"
  | "commit"
  | "report"
  | "record"
  | "release"
  | "extend"
  | "refund"
  | "check"
  | "lookup";
export type Op =
  | Decide
  | "grant"
  | "usage"
  | "limits"
  | "putLimit"
  | "deleteLimit"
  | "grants"
  | "takeBack"
  | "plan"
  | "plans"
  | "workspace"
  | "overrideLimit"
  | "overrideLimits"
  | "subjects"
  | "members"
  | "feed"
  | "history";
export type Fields = Record<string, unknown>;

export interface Call {
  op: Op;
  method: "GET" | "POST" | "PUT" | "DELETE";
  /** The path below `/v1/workspaces` or `/v1/plans`. A decision or the feed has none. */
  segments?: string[];
  query?: Fields;
  body?: Fields;
  /** The `Idempotency-Key` of a change of limit, so that a late copy cannot undo a later change. */
  changeKey?: string;
  /** Above 0 for a report or an extension. */
  number?: number;
  /** The spool makes it, in whichever context last woke it. */
  hasNoCaller?: boolean;
}

const MAX_KEY_BYTES = 255;
const SETTLEMENTS: Op[] = ["commit", "release", "extend", "record", "report"];
/** A repeat of one of these is a replay. `clients/conformance/joins.csv` has the rules. */
const JOINABLE: Op[] = ["charge", "reserve", "commit", "record"];

/** Becomes an `invalid` answer, as if a node had refused the request. */
export class InvalidArgument extends Error {}

/** Each argument's type. Its name in a request is the same in snake case. */
const TYPES = {
  workspace: "string",
  key: "string",
  owner: "string",
  subject: "string",
  member: "string",
  per: "string",
  every: "number",
  sliding: "boolean",
  soft: "boolean",
  alertAt: "array",
  alertBelow: "number",
  rollover: "number",
  period: "string",
  meter: "string",
  timeZone: "string",
  name: "string",
  cursor: "string",
  part: "string",
  by: "string",
  group: "string",
  pageSize: "number",
  amount: "number",
  limit: "number",
  ttlMs: "number",
  ifVersion: "number",
  finishOnly: "boolean",
  final: "boolean",
  includeUsage: "boolean",
  includeDeleted: "boolean",
  replace: "boolean",
  plan: "string",
  default: "boolean",
  itemise: "boolean",
  suspended: "boolean",
  purge: "boolean",
  from: "Date",
  expiresAt: "Date",
  at: "Date",
  anchor: "Date",
  endedFrom: "Date",
  endedBefore: "Date",
  firstSentAt: "Date",
  amounts: "object",
  hold: "object",
  labels: "object",
} as const;

export type Argument = keyof typeof TYPES;

const WIRE_NAMES = Object.fromEntries(
  Object.keys(TYPES).map((name) => [name, name.replace(/[A-Z]/g, "_$&").toLowerCase()]),
) as Record<Argument, string>;

/** Adds the arguments of these names to `fields`. Any other name is refused, as a likely typo. */
export function fieldsOf(given: object, names: readonly Argument[], fields: Fields = {}): Fields {
  if (!isRecord(given)) {
    refuse(`options must be an object, not ${show(given)}`);
  }
  const values = flatten(given) as Fields;
  for (const name of Object.keys(values)) {
    if (!names.includes(name as Argument)) {
      refuse(`${name} is not an option of this call`);
    }
  }
  for (const name of names) {
    const value = values[name];
    if (value !== undefined) {
      fields[WIRE_NAMES[name]] = encode(name, value);
    }
  }
  return fields;
}

/**
 * A plain copy with every property that the object's type shows, apart from methods. Spreading and
 * JSON would drop those that are inherited or not enumerable, such as a class's getters.
 */
export function flatten<T extends object>(given: T): T {
  const copy = { ...given } as Fields;
  let owner: object | null = given;
  for (; owner !== null && owner !== Object.prototype; owner = Object.getPrototypeOf(owner)) {
    for (const name of Object.getOwnPropertyNames(owner)) {
      if (!(name in copy)) {
        const value = (given as Fields)[name];
        if (typeof value !== "function") {
          copy[name] = value;
        }
      }
    }
  }
  return copy as T;
}

/** The same for each of an object's values, such as the limits of a plan. */
export function fieldsOfEach(given: object, names: readonly Argument[]): Fields {
  if (!isRecord(given)) {
    refuse(`limits must be an object, not ${show(given)}`);
  }
  const entries = Object.entries(flatten(given));
  return Object.fromEntries(entries.map(([name, each]) => [name, fieldsOf(each, names)]));
}

/** The items of a call that sets or ends many overrides. */
export function fieldsOfOverrides(given: readonly Override[]): Fields[] {
  if (!Array.isArray(given) || !given.every(isRecord)) {
    refuse(`overrides must be an array of objects, not ${show(given)}`);
  }
  return given.map((each) => {
    const { limit, ...whose } = flatten(each) as Fields;
    const size = limit === null ? { delete: true } : fieldsOf({ limit }, ["limit"]);
    return fieldsOf(whose, ["subject", "member", "name"], size);
  });
}

/** Refuses a segment that would change which endpoint the URL means. */
export function segmentsOf(...segments: string[]): string[] {
  for (const segment of segments) {
    if (typeof segment !== "string" || /^\.{0,2}$|\p{Surrogate}/u.test(segment)) {
      refuse(`${show(segment)} cannot be the name of a workspace or a limit`);
    }
  }
  return segments;
}

/** The names go in the query, where no proxy takes their dots and slashes for a path's. */
export function pathOfParty(party: Party): string[] {
  encode("subject", party?.subject);
  return party.member === undefined ? ["subjects", "-"] : ["subjects", "-", "members", "-"];
}

/** A key that lies with the subject's counters, which saves its requests a step. */
export function subjectKey(subject: string, unique: string): string {
  const key = `~for-k7q2xw9z/${subject}/${unique}`;
  return new TextEncoder().encode(key).length <= MAX_KEY_BYTES ? key : unique;
}

export function newKey(subject: unknown): string {
  const unique = crypto.randomUUID();
  return typeof subject === "string" ? subjectKey(subject, unique) : unique;
}

export function changeKeyOf(key: unknown): string {
  if (typeof key !== "string" || !/^[!#-~]+$/.test(key)) {
    refuse("the key of a change must be printable ASCII, without spaces or quotes");
  }
  return key;
}

export function pathOf({ op, segments, query }: Call): string {
  const root = op === "plan" ? "plans" : "workspaces";
  const path = segments ? `${root}/${segments.map(encodeURIComponent).join("/")}` : op;
  const search = query ? String(new URLSearchParams(query as Record<string, string>)) : "";
  return `/v1/${path}${search && `?${search}`}`;
}

export function isDecision({ method, segments }: Call): boolean {
  return method === "POST" && segments === undefined;
}

/** nginx decodes a path's slashes, and then lets no `..` climb above the root. */
export function safeForProxies(call: Call): Call {
  const [workspace, ...rest] = call.segments ?? [];
  return workspace?.split("/").includes("..")
    ? { ...call, segments: ["-", ...rest], query: { ...call.query, workspace } }
    : call;
}

export function workspaceOf(call: Call): unknown {
  return call.query?.workspace ?? call.segments?.[0] ?? call.body?.workspace;
}

export function isRead({ method, op }: Call): boolean {
  return method === "GET" || op === "check" || op === "lookup";
}

export function isFinishOnly(call: Call): boolean {
  return call.body?.finish_only === true;
}

/** It finishes what an earlier call began, so it goes before new work. */
export function settles(call: Call): boolean {
  return SETTLEMENTS.includes(call.op) || isFinishOnly(call);
}

/** Calls may share one request only if they have the same join key. */
export function joinKeyOf({ op, body }: Call): string | undefined {
  return JOINABLE.includes(op) && !body?.include_usage ? (body?.key as string) : undefined;
}

function encode(name: Argument, value: unknown): unknown {
  const type = TYPES[name];
  if (name === "anchor" && value === "none") {
    return value;
  }
  if (type === "Date") {
    if (tagOf(value) !== "Date" || Number.isNaN(Number(value))) {
      refuse(`${name} must be a valid Date, not ${show(value)}`);
    }
    return (value as Date).toISOString();
  }
  if (type === "array") {
    if (!Array.isArray(value) || !value.every(Number.isFinite)) {
      refuse(`${name} must be an array of numbers, not ${show(value)}`);
    }
    return [...(value as number[])];
  }
  if (type === "object") {
    const each = name === "labels" ? "string" : "number";
    if (!isRecord(value)) {
      refuse(`${name} must be an object of ${each}s, not ${show(value)}`);
    }
    const copy = flatten(value as object) as Fields;
    for (const field of Object.keys(copy)) {
      if (each === "string" ? typeof copy[field] !== each : !Number.isFinite(copy[field])) {
        refuse(`${name}.${field} must be a ${each}, not ${show(copy[field])}`);
      }
    }
    return copy;
  }
  if (typeof value !== type) {
    refuse(`${name} must be a ${type}, not ${show(value)}`);
  }
  return value;
}

/** Not an array, a `Map` or a promise, whose contents JSON would lose. */
function isRecord(value: unknown): boolean {
  return Object.prototype.toString.call(value) === "[object Object]";
}

function tagOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function show(value: unknown): string {
  if (typeof value === "string") {
    return JSON.stringify(value);
  }
  return value == null || typeof value === "number" ? String(value) : `this ${tagOf(value)}`;
}

function refuse(problem: string): never {
  throw new InvalidArgument(problem);
}
