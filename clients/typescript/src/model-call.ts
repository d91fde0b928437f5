/** Counts a model's reply, whose exact usage comes last or not at all. */
import { checkedAmounts } from "./amounts.js";
import type { Amounts } from "./answers.js";
import { promptText, replyText, utf8Length } from "./model-text.js";
import type { Reservation } from "./reservation.js";
import type { Scope } from "./scope.js";
import { type CallShare, NO_SHARE } from "./tally.js";

const BYTES_PER_TOKEN = 4;
/** A tokenizer cuts at each space beside a word, however a server cuts the text. */
const WORD_GAP = /(?<=\S) | (?=\S)/g;

/** Of a chat completion, or of a response. */
export interface OpenAiUsage {
  prompt_tokens?: number;
  completion_tokens?: number;
  input_tokens?: number;
  output_tokens?: number;
  total_tokens?: number;
  prompt_tokens_details?: { cached_tokens?: number } | null;
  input_tokens_details?: { cached_tokens?: number } | null;
  completion_tokens_details?: { reasoning_tokens?: number } | null;
  output_tokens_details?: { reasoning_tokens?: number } | null;
  cache_read_input_tokens?: number;
  cache_creation_input_tokens?: number;
}

/** A chat completion or a response of the `openai` package, or a piece of one. */
export interface OpenAiReply {
  object?: string;
  type?: string;
  choices?: unknown;
  output?: unknown;
  delta?: unknown;
  usage?: OpenAiUsage | null;
  response?: { usage?: OpenAiUsage | null };
}

type Choice = {
  index?: unknown;
  delta?: unknown;
  message?: unknown;
  finish_reason?: unknown;
} | null;
/** What may follow a usage: more text, another usage, or nothing. */
type Next = "text" | "usage" | "nothing";
export type Totals = [input: number, cached: number, output: number];

/**
 * One call of a model within a scope, which may have several, also at once. It counts
 * `input_tokens`, `output_tokens`, and `cached_tokens` if the scope has that meter.
 */
export class ModelCall {
  readonly #scope: Scope;
  #share = NO_SHARE;
  #input: number;
  #cached = 0;
  #output = 0;
  /** The text that no usage has counted yet. */
  #bytes = 0;
  #chunks = 0;
  #gaps = 0;
  /** The estimate of the prompt that was billed, as not cached, when the work was abandoned. */
  #billedInput = 0;
  #adoptions = 0;
  #hasInput = false;
  #inputIsFinal = false;
  #outputIsCurrent = false;
  #hasTextSinceUsage = false;
  #knowsShape = false;
  /** The indexes of the choices that have had a `finish_reason`. */
  readonly #finished = new Set<unknown>();

  /** Make it once the model has taken the call. `prompt` is text, or messages and tools. */
  constructor(hold: Reservation, prompt: unknown = "") {
    this.#scope = hold as Scope;
    this.#input = tokensIn(utf8Length(promptText(prompt)));
    this.#count(true);
  }

  /** Estimates a piece of the reply. Throws `RefusedError` if the work must stop. */
  heard(output: unknown): void {
    this.#hear(output);
    this.#count(true);
    this.#scope.signal.throwIfAborted();
  }

  /**
   * The call's totals replace its estimates. The input includes what was cached. If no text was
   * `heard`, the reply is whole, and this throws as `heard` does.
   */
  used(input: number, cached: number, output: number): void {
    this.#use([input, cached, output]);
    this.#count(false);
    if (this.#chunks === 0) {
      this.#scope.signal.throwIfAborted();
    }
  }

  openai(reply: OpenAiReply): void {
    const [output, usage, follows] = this.#read(reply);
    const goesOn = this.#hear(output) && follows === "text";
    if (usage) {
      this.#use(totalsIn(usage), follows);
      // Such as embeddings, which have no output.
      this.#inputIsFinal ||= this.#hasInput && isWhole(reply);
    }
    this.#count(goesOn);
    if (goesOn || isWhole(reply)) {
      this.#scope.signal.throwIfAborted();
    }
  }

  /** @internal The rest of the reply, and its usage. */
  ended(output: unknown, totals: Totals): void {
    this.#hear(output);
    this.#use(totals, "nothing");
    this.#inputIsFinal = this.#hasInput;
    this.#count(false);
  }

  /** @internal The model has turned the call away. */
  withdraw(): void {
    if (!this.#scope.hasEnded && this.#chunks === 0 && !this.#hasInput) {
      this.#input = 0;
      this.#count(false);
    }
  }

  #read(reply: OpenAiReply): [unknown, OpenAiUsage | null | undefined, Next] {
    const kind = `${reply.type}`;
    if (kind.startsWith("response.")) {
      this.#knowsShape = true;
      const isText = kind.endsWith(".delta") && !kind.endsWith("audio.delta");
      const usage = reply.response?.usage;
      return [isText && reply.delta, usage, usage ? "nothing" : "text"];
    }
    this.#knowsShape ||= "choices" in reply || "usage" in reply;
    if (!this.#knowsShape && !["ping", "keepalive", "error"].includes(kind)) {
      throw new TypeError("this is no chat completion or response, nor a piece of one");
    }
    const choices = choicesOf(reply);
    if (isWhole(reply) || choices.length === 0) {
      return [[choices, reply.output], reply.usage, "nothing"];
    }
    if (choices.every((it) => this.#finished.has(it?.index)) && replyText(choices).length === 0) {
      return [undefined, reply.usage, "nothing"];
    }
    for (const choice of choices.filter((it) => it?.finish_reason)) {
      this.#finished.add(choice?.index);
    }
    return [choices, reply.usage, choices.every((it) => it?.finish_reason) ? "usage" : "text"];
  }

  #hear(output: unknown): boolean {
    const texts = replyText(output);
    for (const text of texts) {
      this.#gaps += text.match(WORD_GAP)?.length ?? 0;
      this.#hasTextSinceUsage = true;
      this.#outputIsCurrent = false;
    }
    this.#bytes += utf8Length(texts);
    this.#chunks += Math.min(texts.length, 1);
    return texts.length > 0;
  }

  /** A zero says nothing, nor does an output that stands still while text comes. */
  #use([input, cached, output]: Totals, follows?: Next): void {
    checkedAmounts("usage", { input, cached, output });
    if (output) {
      const hasMoved = output !== this.#output;
      if (hasMoved) {
        [this.#output, this.#bytes] = [output, 0];
      }
      const isOver = follows === "usage" || follows === "nothing" || !this.#hasTextSinceUsage;
      this.#outputIsCurrent = hasMoved || isOver;
    }
    this.#hasTextSinceUsage = false;
    this.#cached = cached || this.#cached;
    if (input) {
      // Servers that give a usage in every chunk may name the cached part only in the last.
      const mayBeFirst = follows ? follows === "text" : this.#chunks === 1;
      const isAlone = !this.#hasInput && !mayBeFirst;
      this.#inputIsFinal = output > 0 && (isAlone || follows === "nothing");
      [this.#input, this.#hasInput] = [input, true];
    }
  }

  #count(makesRoom: boolean): void {
    const isApart = "cached_tokens" in this.#scope.totals;
    if (this.#adoptions !== this.#scope.adoptions) {
      this.#adoptions = this.#scope.adoptions;
      this.#billedInput = Math.max(this.#billedInput, this.#share.estimated.input_tokens ?? 0);
    }
    const unbilled = Math.max(0, this.#input - this.#billedInput);
    const cached_tokens = isApart && this.#hasInput ? Math.min(this.#cached, unbilled) : 0;
    const output_tokens = this.#outputIsCurrent ? 0 : tokensIn(this.#bytes);
    // The only doubt about a usage's input is whether a part of it will turn out cached.
    const isLast = this.#inputIsFinal && !this.#hasTextSinceUsage;
    const isFinal = this.#hasInput && (cached_tokens > 0 || isLast || !isApart);
    const input: Amounts = { input_tokens: this.#input - cached_tokens };
    const least = Math.min(Math.max(0, this.#gaps - this.#output), output_tokens);
    const share: CallShare = {
      counted: {
        output_tokens: this.#output,
        ...(cached_tokens > 0 && { cached_tokens }),
        ...(isFinal && input),
      },
      estimated: { output_tokens, ...(!isFinal && input) },
      least: { output_tokens: least },
    };
    this.#scope.revise(this.#share, share, makesRoom);
    this.#share = share;
  }
}

export function totalsIn(usage: OpenAiUsage): Totals {
  const input = usage.prompt_tokens || usage.input_tokens || 0;
  const output = usage.completion_tokens || usage.output_tokens || 0;
  const cached = (usage.prompt_tokens_details ?? usage.input_tokens_details)?.cached_tokens || 0;
  // Some servers count reasoning only in the total. Others do that with cached tokens.
  const rest = input && Math.max(0, (usage.total_tokens || 0) - input - output);
  const details = usage.completion_tokens_details ?? usage.output_tokens_details;
  const hasCache = cached || usage.cache_read_input_tokens || usage.cache_creation_input_tokens;
  const reasoning = details?.reasoning_tokens || (hasCache ? 0 : rest);
  return [input, cached, output + Math.min(rest, reasoning)];
}

function choicesOf({ choices }: OpenAiReply): Choice[] {
  return Array.isArray(choices) ? choices : [];
}

function isWhole(reply: OpenAiReply): boolean {
  const has = (name: "delta" | "message") => choicesOf(reply).some((it) => it?.[name]);
  return ["response", "list"].includes(`${reply.object}`) || (has("message") && !has("delta"));
}

function tokensIn(bytes: number): number {
  return Math.ceil(bytes / BYTES_PER_TOKEN);
}
