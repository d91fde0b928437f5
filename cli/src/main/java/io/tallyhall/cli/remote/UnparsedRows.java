package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;

/** Parses a page of the feed but keeps each row as its text, for a sink that only passes it on. */
final class UnparsedRows {
  private UnparsedRows() {}

  static JsonNode parse(byte[] answer) throws IOException {
    ObjectNode page = Api.body();
    try (JsonParser json = Api.JSON.createParser(answer)) {
      boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
      for (String field; isObject && (field = json.nextFieldName()) != null; ) {
        if (json.nextToken() == JsonToken.START_ARRAY && field.equals("rows")) {
          addRows(answer, json, page.putArray(field));
        } else {
          page.set(field, json.readValueAsTree());
        }
      }
    }
    return page;
  }

  private static void addRows(byte[] answer, JsonParser json, ArrayNode rows) throws IOException {
    while (json.nextToken() != JsonToken.END_ARRAY) {
      int start = (int) json.currentTokenLocation().getByteOffset();
      if (start < 0 || !json.isExpectedStartObjectToken()) {
        throw new IOException("a row is no object in UTF-8");
      }
      int end = (int) json.skipChildren().currentLocation().getByteOffset();
      rows.addRawValue(new RawValue(new String(answer, start, end - start, UTF_8)));
    }
  }
}
