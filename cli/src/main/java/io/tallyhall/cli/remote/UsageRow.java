package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One row of an export. As trees of JSON, 300,000 of them took 700 MB, so rows share their fields'
 * names and their texts.
 */
final class UsageRow {
  /** Makes the rows of one export, on any thread. */
  static final class Packer {
    private final Map<List<String>, List<String>> layouts = new ConcurrentHashMap<>();
    private final Map<JsonNode, JsonNode> texts = new ConcurrentHashMap<>();

    List<UsageRow> pack(String workspace, JsonNode usage) {
      TextNode name = new TextNode(workspace);
      return usage.valueStream().map(row -> pack(name, (ObjectNode) row)).toList();
    }

    private UsageRow pack(TextNode workspace, ObjectNode row) {
      row.put("deleted", row.path("deleted").asBoolean());
      List<String> fields = new ArrayList<>(row.size() + 1);
      JsonNode[] values = new JsonNode[row.size() + 1];
      fields.add("workspace");
      values[0] = workspace;
      row.forEachEntry(
          (field, value) -> {
            values[fields.size()] =
                value.isTextual() ? texts.computeIfAbsent(value, it -> it) : value;
            fields.add(field);
          });
      return new UsageRow(layouts.computeIfAbsent(fields, it -> it), values);
    }
  }

  private final List<String> fields;
  private final JsonNode[] values;

  private UsageRow(List<String> fields, JsonNode[] values) {
    this.fields = fields;
    this.values = values;
  }

  JsonNode path(String field) {
    int index = fields.indexOf(field);
    return index < 0 ? MissingNode.getInstance() : values[index];
  }

  ObjectNode toJson() {
    ObjectNode json = Api.body();
    for (int i = 0; i < values.length; i++) {
      json.set(fields.get(i), values[i]);
    }
    return json;
  }
}
