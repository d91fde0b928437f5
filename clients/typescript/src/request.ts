/**
 * Semaphore arguments into a request. JSON and URLs drop or convert what they cannot carry, so types
 * are checked here. The node checks the values.
 */

export type Decide =
  "charge" | "reserve" | "commit" | "record" | "release" | "extend" | "check" | "lookup";
export type Op = Decide | "grant" | "usage" | "limits" | "putLimit" | "deleteLimit";
export type Fields = Record<string, unknown>;

export interface Call {
  op: Op;
  method: "GET" | "POST" | "PUT" | "DELETE";
  /** The path below `/v1/workspaces`. A decision has none. */
  segments?: string[];
  query?: Fields;
  body?: Fields;
}

/** Becomes an `invalid` answer, as if a node had refused the request. */
export class InvalidArgument extends Error {}

/** Each argument's type. Its name in a request is the same in snake case. */
const TYPES = {
  workspace: "string",
  key: "string",
  owner: "string",
  period: "string",
  meter: "string",
  timeZone: "string",
  amount: "number",
  limit: "number",
  ttlMs: "number",
  ifVersion: "number",
  finishOnly: "boolean",
  includeUsage: "boolean",
  includeDeleted: "boolean",
  replace: "boolean",
  at: "Date",
  anchor: "Date",
  firstSentAt: "Date",
  amounts: "object",
} as const;

export type Argument = keyof typeof TYPES;

/** A request's fields from the arguments of these names. Any other name is refused, as a likely typo. */
export function fieldsOf(given: object, names: readonly Argument[]): Fields {
  check(isRecord(given), `options must be an object, not ${show(given)}`);
  for (const name of Object.keys(given)) {
    check(names.includes(name as Argument), `${name} is not an option of this call`);
  }
  const values = given as Fields;
  return Object.fromEntries(
    names
      .filter((name) => values[name] !== undefined)
      .map((name) => [name.replace(/[A-Z]/g, "_$&").toLowerCase(), encode(name, values[name])]),
  );
}

/** Refuses a segment that would change which endpoint the URL means. */
export function segmentsOf(...segments: string[]): string[] {
  for (const segment of segments) {
    check(
      typeof segment === "string" && !/^\.{0,2}$|\p{Surrogate}/u.test(segment),
      `${show(segment)} cannot be the name of a workspace or a limit`,
    );
  }
  return segments;
}

export function pathOf({ op, segments, query = {} }: Call): string {
  if (segments === undefined) {
    return `/v1/${op}`;
  }
  const search = String(new URLSearchParams(query as Record<string, string>));
  return `/v1/workspaces/${segments.map(encodeURIComponent).join("/")}${search && `?${search}`}`;
}

export function workspaceOf(call: Call): unknown {
  return call.segments?.[0] ?? call.body?.workspace;
}

export function isRead({ method, op }: Call): boolean {
  return method === "GET" || op === "check" || op === "lookup";
}

function encode(name: Argument, value: unknown): unknown {
  const type = TYPES[name];
  if (type === "Date") {
    const isInstant = tagOf(value) === "Date" && !Number.isNaN(Number(value));
    check(isInstant, `${name} must be a valid Date, not ${show(value)}`);
    return (value as Date).toISOString();
  }
  if (type === "object") {
    check(isRecord(value), `${name} must be an object of numbers, not ${show(value)}`);
    const entries = Object.entries(value as object);
    for (const [meter, amount] of entries) {
      check(Number.isFinite(amount), `${name}.${meter} must be a number, not ${show(amount)}`);
    }
    return Object.fromEntries(entries);
  }
  check(typeof value === type, `${name} must be a ${type}, not ${show(value)}`);
  return value;
}

/** Not an array, a `Map` or a promise, whose contents JSON would lose. */
function isRecord(value: unknown): boolean {
  return tagOf(value) === "Object";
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

function check(holds: boolean, problem: string): void {
  if (!holds) {
    throw new InvalidArgument(problem);
  }
}
