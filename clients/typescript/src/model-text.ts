/** Finds the text that a model reads or writes, in the shapes that SDKs give it. */

const REPLY_FIELDS = /^(content|text|arguments|input|refusal|transcript|thinking|summary)$/;
const NOT_REPLY = /^(logprobs|annotations|context|search_results)$/;
const NOT_PROMPT =
  /^((.*_)?(id|url|data|signature)|.*Id|role|type|model|status|format|detail|encrypted_content|cache_control|annotations|logprobs|extra_content|provider(Options|Metadata))$/;
const MEDIA = /image|audio|video|media|screenshot|^(input_)?file(-|$)/;
const SCHEMAS = ["parameters", "schema", "inputSchema", "input_schema"];
const JSON_BY_TYPE: Record<string, string> = {
  json: "value",
  "error-json": "value",
  "tool-call": "input",
  tool_use: "input",
};
/** Some servers fill several of these alike. */
const REASONING = ["reasoning", "reasoning_content", "reasoning_text", "reasoning_details"];
const UTF8 = new TextEncoder();

export function utf8Length(texts: string[]): number {
  return texts.reduce((sum, text) => sum + UTF8.encode(text).length, 0);
}

/** All but ids and media, since a caller can put text anywhere. */
export function promptText(prompt: unknown): string[] {
  return textsIn(prompt, /^/, NOT_PROMPT);
}

/** Only known fields, since servers add their own to every chunk. */
export function replyText(output: unknown): string[] {
  // Beside a choice's delta, some servers repeat it or give all the text so far.
  const parts = [output].flat(2).map((it) => {
    const delta = (it as { delta?: unknown })?.delta;
    return delta && typeof delta === "object" ? delta : it;
  });
  return textsIn(parts, REPLY_FIELDS, NOT_REPLY);
}

function textsIn(root: unknown, textFields: RegExp, skipped: RegExp): string[] {
  const within = (value: unknown, counts: boolean): string[] => {
    if (typeof value === "string") {
      return counts && value ? [value] : [];
    }
    if (Array.isArray(value)) {
      return value.flatMap((each) => within(each, counts));
    }
    const kind = `${(value as { type?: unknown })?.type}`;
    if (typeof value !== "object" || !value || ArrayBuffer.isView(value)) {
      return [];
    }
    let reasoning: string[] = [];
    const fields = Object.entries(value).filter(
      ([it]) => !MEDIA.test(kind) || REPLY_FIELDS.test(it),
    );
    const texts = fields.flatMap(([name, each]) => {
      if (REASONING.includes(name)) {
        const mirror = within(each, true);
        reasoning = utf8Length(mirror) > utf8Length(reasoning) ? mirror : reasoning;
        return [];
      }
      const isJson = SCHEMAS.includes(name) || JSON_BY_TYPE[kind] === name;
      if (isJson && each && typeof each === "object") {
        return [JSON.stringify(each)];
      }
      return skipped.test(name) ? [] : within(each, textFields.test(name));
    });
    return [...texts, ...reasoning];
  };
  return within(root, true);
}
