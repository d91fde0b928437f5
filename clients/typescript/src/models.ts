/** Adapters for models' SDKs, none of which is imported. */
import {
  ModelCall,
  type OpenAiReply,
  type OpenAiUsage,
  type Totals,
  totalsIn,
} from "./model-call.js";
import type { Reservation } from "./reservation.js";
import type { Scope } from "./scope.js";

/** Counts a stream of the `openai` package, and keeps the scope open until it ends. */
export function meterOpenAi<Chunk extends OpenAiReply>(
  hold: Reservation,
  stream: AsyncIterable<Chunk> & { controller: AbortController },
  prompt: unknown,
): ReadableStream<Chunk> {
  const callOf = callsIn(stream as Helper, hold as Scope, prompt);
  hold.signal.addEventListener("abort", () => stream.controller.abort());
  if (hold.signal.aborted) {
    stream.controller.abort();
  }
  return hold.until(stream, (chunk) => callOf(chunk).openai(chunk));
}

/** What the package's `stream` helpers and its tool runner have beside their chunks. */
interface Helper {
  on?(event: string, hear: (it: object) => void): void;
  messages?: unknown[];
}

/**
 * A helper returns before the model has taken its call, and a tool runner makes several calls.
 * Their events run ahead of the reader. Chunks' ids cannot tell, since some servers change them.
 */
function callsIn(helper: Helper, scope: Scope, prompt: unknown): (chunk: object) => ModelCall {
  const first = new ModelCall(scope, prompt);
  const calls = new WeakMap<object, ModelCall>();
  let newest: ModelCall | undefined;
  let given = 0;
  const begin = () => {
    given = helper.messages?.length ?? 0;
    return first;
  };
  helper.on?.("connect", () => {
    if (!scope.hasEnded) {
      newest = newest ? new ModelCall(scope, [prompt, helper.messages?.slice(given)]) : begin();
    }
  });
  helper.on?.("chunk", (chunk) => {
    newest ??= begin();
    calls.set(chunk, newest);
  });
  helper.on?.("error", () => newest ?? first.withdraw());
  return (chunk) => calls.get(chunk) ?? first;
}

interface AiSdkUsage {
  inputTokens: { total?: number; cacheRead?: number };
  outputTokens: { total?: number };
  raw?: unknown;
}

interface AiSdkParams {
  prompt: unknown;
  tools?: unknown;
  responseFormat?: unknown;
  abortSignal?: AbortSignal;
}

interface AiSdkPart {
  type: string;
  id?: string;
  toolCallId?: string;
  delta?: string;
  usage: AiSdkUsage;
}

/**
 * Middleware for the Vercel AI SDK's `wrapLanguageModel`, which counts every step. Pass the stream
 * that you return through `hold.until`.
 */
export function meterAiSdk(hold: Reservation) {
  /** A hang-up pays for its prompt even before the model's headers. A call that fails does not. */
  const begin = async <R>(params: AiSdkParams, send: () => PromiseLike<R>) => {
    await (hold as Scope).room();
    params.abortSignal?.throwIfAborted();
    const call = new ModelCall(hold, [params.prompt, params.tools, params.responseFormat]);
    const wasStopped = hold.signal.aborted;
    try {
      hold.signal.throwIfAborted();
      return { call, result: await send() };
    } catch (failure) {
      if (wasStopped || !params.abortSignal?.aborted) {
        call.withdraw();
      }
      throw failure;
    }
  };
  return {
    specificationVersion: "v3" as const,
    async transformParams<P extends AiSdkParams>({ params }: { params: P }): Promise<P> {
      const signals = params.abortSignal ? [params.abortSignal, hold.signal] : [hold.signal];
      return { ...params, abortSignal: AbortSignal.any(signals) };
    },
    async wrapGenerate<R extends { content: unknown; usage: AiSdkUsage }>(step: {
      doGenerate(): PromiseLike<R>;
      params: AiSdkParams;
    }): Promise<R> {
      const { call, result } = await begin(step.params, () => step.doGenerate());
      call.ended(result.content, totalsOf(result.usage));
      return result;
    },
    async wrapStream<R extends { stream: ReadableStream }>(step: {
      doStream(): PromiseLike<R>;
      params: AiSdkParams;
    }): Promise<R> {
      const { call, result } = await begin(step.params, () => step.doStream());
      const streamedInputs = new Set<string | undefined>();
      const each = (part: AiSdkPart) => {
        if (part.type === "finish") {
          call.ended("", totalsOf(part.usage));
        } else if (part.delta) {
          streamedInputs.add(part.type === "tool-input-delta" ? part.id : undefined);
          call.heard(part.delta);
        } else if (part.type === "tool-call" && !streamedInputs.has(part.toolCallId)) {
          call.heard(part);
        }
      };
      return { ...result, stream: hold.pace(result.stream, each) };
    },
  };
}

function totalsOf({ inputTokens, outputTokens, raw }: AiSdkUsage): Totals {
  const isOpenAi = (raw as OpenAiUsage | undefined)?.completion_tokens;
  const [, , withReasoning] = totalsIn(isOpenAi ? (raw as OpenAiUsage) : {});
  const output = Math.max(outputTokens.total ?? 0, withReasoning);
  return [inputTokens.total ?? 0, inputTokens.cacheRead ?? 0, output];
}
