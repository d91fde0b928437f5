/** A node's rules for the names in a bill, for work that starts before a node has seen them. */
import type { Amounts } from "./answers.js";
import { utf8Length } from "./model-text.js";
import type { Details } from "./scope-log.js";

const NAME = /^[a-z0-9][a-z0-9_.-]{0,63}$/;
const NOT_TEXT = /[\p{Cc}\p{Cs}]/u;
const [MAX_METERS, MAX_LABELS, MAX_TEXT_BYTES, MAX_LABEL_BYTES] = [64, 4, 255, 64];

export function problemWith(
  workspace: string,
  amounts: Amounts,
  { subject, member, labels }: Details,
): string | undefined {
  for (const [field, name] of Object.entries({ workspace, subject, member })) {
    const isLeftOut = field !== "workspace" && (name === undefined || name === null);
    if (!isLeftOut && (!isText(name, MAX_TEXT_BYTES) || ["", ".", ".."].includes(`${name}`))) {
      return `${field} must be 1 to ${MAX_TEXT_BYTES} bytes of text, and not . or ..`;
    }
  }
  if (member && !subject) {
    return "member needs a subject";
  }
  for (const [field, names, most] of [
    ["amounts", Object.keys(amounts), MAX_METERS],
    ["labels", Object.keys(labels ?? {}), MAX_LABELS],
  ] as const) {
    if (names.length > most || !names.every((name) => NAME.test(name))) {
      return `${field} can have ${most} names, which must match ${NAME.source}`;
    }
  }
  return Object.values(labels ?? {}).every((value) => isText(value, MAX_LABEL_BYTES))
    ? undefined
    : `a label must be at most ${MAX_LABEL_BYTES} bytes of text`;
}

function isText(value: unknown, mostBytes: number): boolean {
  return typeof value === "string" && !NOT_TEXT.test(value) && utf8Length([value]) <= mostBytes;
}
