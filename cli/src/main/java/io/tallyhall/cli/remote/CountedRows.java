package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.FeedRestore;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.Set;

/** Asks a restored cluster which of the rows that it lacks are in its usage all the same. */
record CountedRows(Api api) {
  /** As many as a batch takes. */
  static final int MOST_ROWS = 1_000;

  private static final Set<String> ANSWERS = Set.of("found", "not_found", "too_old", "no_limit");

  /** Takes and gives a JSON array of rows. */
  String among(String jsonRows) throws IOException {
    JsonNode rows = Api.JSON.readTree(jsonRows);
    ObjectNode batch = Api.body();
    ArrayNode lookUps = batch.putArray("requests");
    for (JsonNode row : rows) {
      lookUps
          .addObject()
          .put("op", "lookup")
          .put("workspace", row.path("workspace").asText())
          .put("key", row.path("key").asText())
          .put(
              "first_sent_at",
              OffsetDateTime.parse(row.path("decided_at").asText())
                  .toInstant()
                  .plusMillis(FeedRestore.ROW_QUESTION_MS)
                  .toString());
    }
    JsonNode answers = api.read("/v1/batch", batch).path("answers");
    ArrayNode counted = Api.JSON.createArrayNode();
    for (int i = 0; i < rows.size(); i++) {
      JsonNode answer = answers.path(i);
      if (!ANSWERS.contains(answer.path("status").asText())) {
        throw new IOException("a look-up of a row's key was answered " + answer);
      } else if (answer.path("message").asText().equals(FeedRestore.COUNTED_WITHOUT_ITS_KEY)) {
        counted.add(rows.get(i));
      }
    }
    return counted.toString();
  }
}
