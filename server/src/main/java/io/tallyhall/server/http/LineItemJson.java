package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.Labels;
import java.io.IOException;
import java.util.Map;

/** Writes the fields of a page of the feed, or of a history. */
final class LineItemJson {
  private static final TextForms.Names<FeedRow.Type> TYPES =
      new TextForms.Names<>(FeedRow.Type.values());

  private LineItemJson() {}

  static void write(FeedPage page, JsonGenerator json) throws IOException {
    AnswerJson fields = new AnswerJson(json);
    fields.objects(
        "rows",
        page.rows(),
        row -> {
          json.writeStringField("id", row.id());
          json.writeStringField("type", TYPES.of(row.type()));
          json.writeStringField("workspace", row.workspace());
          json.writeStringField("key", row.key());
          fields.amounts("amounts", row.amounts());
          fields.instant("decided_at", row.decidedAtMs());
          fields.party(row.subject(), row.member());
          if (!row.labels().isEmpty()) {
            write(row.labels(), json);
          }
        });
    json.writeStringField("next_cursor", page.nextCursor());
    fields.instant("complete_through", page.completeThroughMs());
    json.writeBooleanField("has_more", page.hasMore());
  }

  static void write(HistoryPage page, JsonGenerator json) throws IOException {
    new AnswerJson(json).objects("history", page.rows(), row -> write(row, json));
  }

  static void write(HistoryPage.Row row, JsonGenerator json) throws IOException {
    new AnswerJson(json).instant("start", row.startMs());
    write(row.labels(), json);
    json.writeObjectFieldStart("amounts");
    for (Map.Entry<String, Long> amount : row.amounts().entrySet()) {
      json.writeNumberField(amount.getKey(), amount.getValue());
    }
    json.writeEndObject();
  }

  private static void write(Labels labels, JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("labels");
    for (Map.Entry<String, String> label : labels.toMap().entrySet()) {
      json.writeStringField(label.getKey(), label.getValue());
    }
    json.writeEndObject();
  }
}
