/** Tells a node's answer to this call from a proxy's error, or from an answer to another call. */
import type { Undecided } from "./answers.js";
import { type Call, type Op, workspaceOf } from "./request.js";

export interface AnyAnswer {
  status: string;
  message?: string;
  replayed?: true;
  /** For the next attempt at a change of limit. */
  ticket?: string;
  cause?: AnyAnswer;
}

type Body = Record<string, unknown>;

/** Failures to connect. Any other failure may have come after the request arrived. */
const NEVER_SENT = new Set([
  "ECONNREFUSED",
  "ENOTFOUND",
  "EAI_AGAIN",
  "UND_ERR_CONNECT_TIMEOUT",
  "SELF_SIGNED_CERT_IN_CHAIN",
  "UNABLE_TO_VERIFY_LEAF_SIGNATURE",
  "ERR_TLS_CERT_ALTNAME_INVALID",
]);

/** The HTTP codes of each status, and the fields that a node always sends with it. */
const SHAPES = {
  ok: [[200], []],
  allowed: [[200], ["decided_at"]],
  committed: [[200], ["amounts"]],
  released: [[200], []],
  extended: [[200], ["expires_at"]],
  reported: [[200], ["amounts"]],
  refunded: [[200], ["amounts", "decided_at"]],
  found: [[200], ["decision"]],
  granted: [[200], ["amount"]],
  taken_back: [[200], ["amount"]],
  denied: [[429], ["decided_at", "limit"]],
  voided: [[410], []],
  expired: [[410], []],
  conflict: [[409], ["message"]],
  mismatch: [[422], ["message"]],
  moving: [[503], ["message", "retry_after_ms"]],
  busy: [[503], ["message", "retry_after_ms"]],
  unknown: [[504], ["message", "retry_after_ms"]],
  no_limit: [[404], ["message"]],
  not_found: [[404], ["message"]],
  too_old: [[410], ["message"]],
  invalid: [[400, 405, 408, 413], ["message"]],
  unauthorized: [[401], ["message"]],
  forbidden: [[403], ["message"]],
} satisfies Record<string, [number[], string[]]>;

type Status = keyof typeof SHAPES;

const COMMON_STATUSES: Status[] = [
  "moving",
  "busy",
  "unknown",
  "mismatch",
  "no_limit",
  "too_old",
  "invalid",
  "unauthorized",
  "forbidden",
];
export const REFUSALS_UNREAD = [
  "moving",
  "busy",
  "unknown",
  "invalid",
  "unauthorized",
  "forbidden",
];
const STATUSES_BY_OP: Record<Op, Status[]> = {
  charge: ["allowed", "denied", "voided"],
  reserve: ["allowed", "denied", "voided", "conflict"],
  check: ["allowed", "denied"],
  commit: ["committed", "expired", "conflict", "not_found"],
  report: ["reported", "committed", "conflict", "not_found"],
  record: ["committed", "voided"],
  release: ["released", "conflict"],
  extend: ["extended", "expired", "conflict", "not_found"],
  refund: ["refunded", "conflict", "not_found"],
  lookup: ["found", "not_found"],
  grant: ["granted", "conflict", "not_found"],
  usage: ["ok", "not_found"],
  limits: ["ok", "not_found"],
  feed: ["ok", "conflict"],
  history: ["ok", "not_found"],
  subjects: ["ok", "not_found"],
  overrideLimit: ["ok", "conflict", "not_found"],
  members: ["ok", "not_found"],
  overrideLimits: ["ok", "conflict", "not_found"],
  grants: ["ok", "not_found"],
  takeBack: ["taken_back", "not_found"],
  plans: ["ok"],
  plan: ["ok", "conflict", "not_found"],
  workspace: ["ok", "conflict", "not_found"],
  putLimit: ["ok", "conflict"],
  deleteLimit: ["ok", "conflict", "not_found"],
};

/** A reply that is not this call's answer gives `unknown`: the node may have acted. */
export function readBody(
  body: Body,
  code: number,
  url: string,
  call: Call,
  text: string,
): AnyAnswer {
  if (call.changeKey !== undefined && body.status === "ticket") {
    // It changed nothing, and asks for another attempt.
    return readBody({ retry_after_ms: 0, ...body, status: "busy" }, code, url, call, text);
  }
  if (isAnswer(body, code, call) && !echoes(body, call)) {
    return undecided("unknown", `${url} gave the answer to another request`);
  }
  // The node calls a request that arrived in part `invalid`, but the fault is the connection's.
  const isCutShort = code === 408 || body.message === "the body ended early";
  if (isAnswer(body, code, call) && body.status === "invalid" && isCutShort) {
    return undecided("busy", `${url} did not get the whole request`);
  }
  return isAnswer(body, code, call)
    ? body
    : undecided(
        "unknown",
        `${url} gave HTTP ${code}, not an answer: ${JSON.stringify(text.slice(0, 200))}`,
      );
}

export function readFailure(error: unknown, url: string): AnyAnswer {
  const cause = (error as { cause?: { code?: string } } | undefined)?.cause;
  return NEVER_SENT.has(cause?.code ?? "")
    ? undecided("busy", `${url} could not be reached: ${cause?.code}`)
    : undecided("unknown", `no answer came from ${url}: ${cause ?? error}`);
}

export function isUndecided(answer: AnyAnswer): answer is Undecided {
  return answer.status === "moving" || answer.status === "busy" || answer.status === "unknown";
}

export function isBilled(answer?: AnyAnswer): boolean {
  return ["reported", "committed", "released"].includes(`${answer?.status}`);
}

export function undecided(status: Undecided["status"], message: string): Undecided {
  return { status, message, retry_after_ms: 0 };
}

export function parse(text: string): Body {
  try {
    return Object(JSON.parse(text, text.includes('"in_window"') ? fillInUsed : undefined));
  } catch {
    return {};
  }
}

/** A node leaves `used` out of a sliding limit's row. */
function fillInUsed(name: string, value: unknown): unknown {
  const isUsage = name === "usage" && Array.isArray(value);
  return isUsage ? value.map((row) => ({ used: 0, ...row })) : value;
}

/** A call may be turned away unread, and `invalid` echoes only what it could read. */
function echoes({ status, workspace, key }: Body, call: Call): boolean {
  if (workspace === undefined && key === undefined) {
    const echoesAlways = call.method === "POST" && call.changeKey === undefined;
    return !echoesAlways || REFUSALS_UNREAD.includes(status as string);
  }
  const isPartial = status === "invalid";
  const same = (echo: unknown, sent: unknown) => echo === sent || (isPartial && echo === undefined);
  return same(workspace, workspaceOf(call)) && same(key, call.body?.key);
}

function isAnswer(body: Body, code: number, call: Call): body is Body & AnyAnswer {
  const status = body.status as Status;
  if (!COMMON_STATUSES.includes(status) && !STATUSES_BY_OP[call.op].includes(status)) {
    return false;
  }
  const [codes, fields]: [number[], string[]] = SHAPES[status];
  const list = call.op === "feed" ? "rows" : call.op;
  const isList = call.method === "GET" && call.op !== "plan" && call.op !== "workspace";
  const result = isList ? list : call.op === "overrideLimits" ? "answers" : "version";
  const has = (field: string) => field in body || (field === "limit" && body.suspended === true);
  return (
    // Some gateways pass every body on under 200.
    (codes.includes(code) || code === 200) &&
    (status === "ok" ? [result] : fields).every(has) &&
    (!("retry_after_ms" in body) || Number.isInteger(body.retry_after_ms)) &&
    (!("ticket" in body) || /^\d+$/.test(String(body.ticket)))
  );
}
