package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A line that the cluster has not decided yet. A record that may have been billed says since when,
 * so that a cluster that has forgotten its key refuses it. Any other can wait for ever.
 *
 * @param isReadAgain whether a restore has had it read a second time
 */
record WaitingLine(
    @JsonProperty(required = true) String file,
    @JsonProperty(required = true) long offset,
    @JsonProperty(required = true) String line,
    @JsonProperty(required = true) ObjectNode request,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isReadAgain,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean endsAWithdrawal) {
  private static final String FIRST_SENT_AT = "first_sent_at";

  /** Keeps an earlier date. A key can be refunded only once, so a refund needs none. */
  static void date(ObjectNode request, Instant at) {
    if (!request.has(FIRST_SENT_AT) && !request.path("op").asText().equals("refund")) {
      request.put(FIRST_SENT_AT, at.truncatedTo(ChronoUnit.MILLIS).toString());
    }
  }

  static boolean isWithdrawal(ObjectNode request) {
    return request.path("op").asText().equals("release");
  }

  /** For a withdrawal whose key was used, which may have been for a denial. */
  WaitingLine asRefund() {
    return new WaitingLine(
        file, offset, line, undatedRequest().put("op", "refund"), isReadAgain, true);
  }

  WaitingLine sentAt(Instant now) {
    ObjectNode dated = request.deepCopy();
    date(dated, now);
    return new WaitingLine(file, offset, line, dated, isReadAgain, endsAWithdrawal);
  }

  boolean isDatedAfter(Instant time) {
    return request.has(FIRST_SENT_AT)
        && Instant.parse(request.get(FIRST_SENT_AT).asText()).isAfter(time);
  }

  ObjectNode undatedRequest() {
    return request.deepCopy().without(FIRST_SENT_AT);
  }

  String workspace() {
    return request.path("workspace").asText();
  }

  Rejection rejected(String why) {
    return new Rejection(why, file, offset, line, request.path("key").asText());
  }
}
