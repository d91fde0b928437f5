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

/** For each `unknown` of a call in doubt, the refusal of a later attempt. */
export const laterRefusals = new WeakMap<AnyAnswer, AnyAnswer>();

export function refusalBehind(answer: AnyAnswer): AnyAnswer | undefined {
  return answer.cause ?? laterRefusals.get(answer);
}

/** True if the answer also binds a late attempt. `clients/conformance/doubts.csv` has each. */
export function resolvesDoubt({ status }: AnyAnswer, call: Call): boolean {
  const conflictBinds = isDecision(call) && call.op !== "refund";
  return isRead(call) || (status === "conflict" ? conflictBinds : !REFUSALS.has(status));
}
