import type { AnyAnswer } from "./replies.js";
import { type Call, isDecision, isRead } from "./request.js";

/** These apply to one attempt only. An earlier attempt may still take effect. */
export const REFUSALS = new Set([
  "no_limit",
  "not_found",
  "too_old",
  "mismatch",
  "invalid",
  "unauthorized",
  "forbidden",
]);

/** True if the answer also binds a late attempt. `clients/conformance/doubts.csv` has each. */
export function resolvesDoubt({ status }: AnyAnswer, call: Call): boolean {
  const conflictBinds = isDecision(call) && call.op !== "refund";
  return isRead(call) || (status === "conflict" ? conflictBinds : !REFUSALS.has(status));
}
