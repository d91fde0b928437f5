/** Counts a model's reply, whose exact usage comes last or not at all. No SDK is imported. */
import { amountOf, highest, mapAmounts } from "./amounts.js";
import type { Amounts } from "./answers.js";
import type { Reservation } from "./reservation.js";

const BYTES_PER_TOKEN = 4;
const TEXT_FIELDS = ["content", "text", "arguments", "refusal", "reasoning", "reasoning_content"];
const UTF8 = new TextEncoder();

/** A chat completion of the `openai` package, or a chunk of one. */
export interface OpenAiReply {
  choices?: unknown;
  usage?: {
    prompt_tokens: number;
    completion_tokens: number;
    prompt_tokens_details?: { cached_tokens?: number } | null;
  } | null;
}

/**
 * One call of a model within a scope, which may have several, also at once. It counts
 * `input_tokens`, `output_tokens`, and `cached_tokens` if the scope has that meter.
 */
export class ModelCall {
  readonly #hold: Reservation;
  #bytes = 0;
  #exact: Amounts = {};
  #estimated: Amounts = {};

  /** Make it once the model has taken the call. `prompt` is text, or messages. */
  constructor(hold: Reservation, prompt: unknown = "") {
    this.#hold = hold;
    this.#estimate("input_tokens", tokensIn(textBytes(prompt)));
  }

  /** Estimates a piece of the reply. Throws `RefusedError` if the work must stop. */
  heard(output: unknown): void {
    const before = tokensIn(this.#bytes);
    this.#bytes += textBytes(output);
    this.#estimate("output_tokens", tokensIn(this.#bytes) - before);
  }

  /** The call's exact totals replace its estimates. The input includes what was cached. */
  used(input: number, cached: number, output: number): void {
    const { totals, estimated } = this.#hold;
    const cached_tokens = "cached_tokens" in totals && Math.min(cached, input);
    const usage = highest(
      {
        input_tokens: input - Number(cached_tokens),
        output_tokens: output,
        ...(cached_tokens && { cached_tokens }),
      },
      this.#exact,
    );
    const exact = mapAmounts(
      usage,
      (n, kind) => amountOf(totals, kind) + n - amountOf(this.#exact, kind),
    );
    const others = mapAmounts(
      usage,
      (_, kind) =>
        amountOf(estimated, kind) - amountOf(totals, kind) - amountOf(this.#estimated, kind),
    );
    [this.#exact, this.#estimated] = [{ ...this.#exact, ...usage }, {}];
    this.#hold.set(exact);
    if (Object.values(others).some((n) => n > 0)) {
      this.#hold.estimate(mapAmounts(exact, (n, kind) => n + Math.max(0, amountOf(others, kind))));
    }
  }

  openai({ usage, choices }: OpenAiReply): void {
    if (usage) {
      const cached = usage.prompt_tokens_details?.cached_tokens ?? 0;
      this.used(usage.prompt_tokens, cached, usage.completion_tokens);
      // Some servers give usage in every chunk. More will follow, so it needs room.
      if (Array.isArray(choices) && choices.some((choice) => !choice?.finish_reason)) {
        this.heard("");
      }
    } else {
      this.heard(choices);
    }
  }

  #estimate(kind: string, more: number): void {
    this.#estimated = { ...this.#estimated, [kind]: amountOf(this.#estimated, kind) + more };
    this.#hold.estimate({ [kind]: amountOf(this.#hold.estimated, kind) + more });
  }
}

/** Counts a stream of the `openai` package, and keeps the scope open until it ends. */
export function meterOpenAi<Chunk extends OpenAiReply>(
  hold: Reservation,
  stream: AsyncIterable<Chunk> & { controller: AbortController },
  messages: unknown,
): ReadableStream<Chunk> {
  hold.signal.addEventListener("abort", () => stream.controller.abort());
  const call = new ModelCall(hold, messages);
  return hold.until(stream, (chunk) => call.openai(chunk));
}

interface AiSdkUsage {
  inputTokens: { total?: number; cacheRead?: number };
  outputTokens: { total?: number };
}

/**
 * Middleware for the Vercel AI SDK's `wrapLanguageModel`, which counts every step. Pass the stream
 * that you return through `hold.until`.
 */
export function meterAiSdk(hold: Reservation) {
  type Params = { prompt: unknown; abortSignal?: AbortSignal };
  const count = (call: ModelCall, { inputTokens, outputTokens }: AiSdkUsage) => {
    if (inputTokens.total !== undefined && outputTokens.total !== undefined) {
      call.used(inputTokens.total, inputTokens.cacheRead ?? 0, outputTokens.total);
    }
  };
  return {
    specificationVersion: "v3" as const,
    async transformParams<P extends Params>({ params }: { params: P }): Promise<P> {
      const signals = params.abortSignal ? [params.abortSignal, hold.signal] : [hold.signal];
      return { ...params, abortSignal: AbortSignal.any(signals) };
    },
    async wrapGenerate<R extends { content: unknown; usage: AiSdkUsage }>(step: {
      doGenerate(): PromiseLike<R>;
      params: Params;
    }): Promise<R> {
      const result = await step.doGenerate();
      const call = new ModelCall(hold, step.params.prompt);
      call.heard(result.content);
      count(call, result.usage);
      return result;
    },
    async wrapStream<R extends { stream: ReadableStream }>(step: {
      doStream(): PromiseLike<R>;
      params: Params;
    }): Promise<R> {
      const result = await step.doStream();
      const call = new ModelCall(hold, step.params.prompt);
      const each = (part: { type: string; delta?: string; usage: AiSdkUsage }) =>
        part.type === "finish" ? count(call, part.usage) : call.heard(part.delta);
      return { ...result, stream: hold.pace(result.stream, each) };
    },
  };
}

function tokensIn(bytes: number): number {
  return Math.ceil(bytes / BYTES_PER_TOKEN);
}

/** Leaves out ids, roles and images. */
function textBytes(value: unknown, isText = true): number {
  if (typeof value === "string") {
    return isText ? UTF8.encode(value).length : 0;
  }
  if (typeof value !== "object" || value === null || ArrayBuffer.isView(value)) {
    return 0;
  }
  const isInText = (name: string) => (Array.isArray(value) ? isText : TEXT_FIELDS.includes(name));
  return Object.entries(value).reduce(
    (sum, [name, each]) => sum + textBytes(each, isInText(name)),
    0,
  );
}
