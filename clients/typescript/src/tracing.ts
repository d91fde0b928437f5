/** A span for each call. OpenTelemetry's types are described here, so that it is no dependency. */
import type { AnyAnswer } from "./replies.js";
import { type Call, isDecision, workspaceOf } from "./request.js";

const CLIENT_KIND = 2;
const ERROR_CODE = 2;
const SOUND = [
  "ok",
  "allowed",
  "denied",
  "committed",
  "released",
  "extended",
  "found",
  "granted",
  "reported",
  "refunded",
  "taken_back",
];

/** What `trace.getTracer` of `@opentelemetry/api` returns. */
export interface Tracer {
  startSpan(
    name: string,
    options: { kind: number; root?: boolean; attributes: Record<string, string | undefined> },
  ): {
    setAttribute(name: string, value: string): unknown;
    setStatus(status: { code: number }): unknown;
    end(): void;
  };
}

/** The span begins in the caller's context, before the call joins any batch. */
export async function traced(
  tracer: Tracer,
  call: Call,
  send: () => Promise<AnyAnswer>,
): Promise<AnyAnswer> {
  const attributes = {
    "tallyhall.workspace": workspaceOf(call) as string | undefined,
    "tallyhall.key": call.body?.key as string | undefined,
  };
  const name = `tallyhall ${isDecision(call) ? call.op : "request"}`;
  const span = tracer.startSpan(name, { kind: CLIENT_KIND, root: call.hasNoCaller, attributes });
  try {
    const answer = await send();
    span.setAttribute("tallyhall.status", answer.status);
    if (!SOUND.includes(answer.status)) {
      span.setStatus({ code: ERROR_CODE });
    }
    return answer;
  } finally {
    span.end();
  }
}
