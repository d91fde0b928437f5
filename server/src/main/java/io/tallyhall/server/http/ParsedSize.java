package io.tallyhall.server.http;

/**
 * About the most heap that a JSON body takes while its calls run: itself, the requests made of it,
 * and their answers. One pass tells, so that a body that has no room is never parsed.
 */
final class ParsedSize {
  /** A name and its value as objects. */
  private static final int FIELD_BYTES = 64;

  /** An item of a batch, however short, becomes a call or a refusal that waits for the others. */
  private static final int ITEM_BYTES = 512;

  /** A body with more is refused as invalid, and nothing of it is kept. */
  private static final int MOST_FIELDS = JsonFields.MAX_TOKENS / 2;

  private ParsedSize() {}

  static long of(byte[] body) {
    int fields = 0;
    int items = 0;
    int depth = 0;
    boolean inString = false;
    for (int i = 0; i < body.length; i++) {
      if (inString) {
        inString = body[i] != '"';
        i += body[i] == '\\' ? 1 : 0;
        continue;
      }
      switch (body[i]) {
        case '"' -> inString = true;
        case ':' -> fields++;
        case '{' -> depth++;
        case '}' -> depth--;
        case '[' -> items += depth == 1 ? 1 : 0;
        case ',' -> items += depth == 1 && items > 0 ? 1 : 0;
        default -> {}
      }
    }
    return 2L * body.length
        + (long) FIELD_BYTES * Math.min(fields, MOST_FIELDS)
        + (long) ITEM_BYTES * Math.min(items, DecisionEndpoints.MAX_BATCH);
  }
}
