package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;

/** How one attempt ended. */
sealed interface AttemptResult {
  /** Tallyhall's own answer, with any status. */
  record Answered(JsonNode answer, boolean success) implements AttemptResult {}

  /** Nothing changed, and the change may be sent again with this. */
  record Ticket(String number) implements AttemptResult {}

  /**
   * The request reached no node.
   *
   * @param lasting whether trying that address again is pointless
   */
  record NotSent(String problem, boolean lasting) implements AttemptResult {}

  /** The request may have reached a node, whose answer did not come back. */
  record Lost(String problem) implements AttemptResult {}
}
