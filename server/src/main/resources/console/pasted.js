/** Names and keys are pasted from logs and spreadsheets, with what stood beside them. */

/**
 * No name or key has a control character, so one at either end is surely a stray.
 * @param {string} text
 */
export function withoutControls(text) {
  return text.replace(/^[\s\p{Cc}]*\p{Cc}|\p{Cc}[\s\p{Cc}]*$/gu, "");
}

/**
 * A space or an invisible character may be part of a name, so this is only ever a second guess.
 * @param {string} text
 */
export function withoutSpaces(text) {
  return text.replace(/^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu, "");
}
