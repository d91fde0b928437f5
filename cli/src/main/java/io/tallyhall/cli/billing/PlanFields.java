package io.tallyhall.cli.billing;

import static io.tallyhall.cli.billing.LogFile.given;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads plans and a workspace's settings from the log of changes. */
final class PlanFields {
  /** Those whose values are JSON. */
  static final Set<String> NESTED = Set.of("limits");

  static final Set<String> FLAGS = Set.of("default", "itemise", "suspended", "purge");
  static final Set<String> OPS =
      Set.of("put_plan", "delete_plan", "apply_plan", "put_workspace", "delete_workspace");

  private PlanFields() {}

  static PlanChange planChange(String op, Map<String, String> fields, @Nullable Long ifVersion) {
    String name = given(fields, "name");
    return new PlanChange(name, planAction(op, name, fields), ChangeTerms.of(0).onlyAt(ifVersion));
  }

  private static PlanChange.Action planAction(String op, String name, Map<String, String> fields) {
    if (!op.equals("put_plan")) {
      return op.equals("apply_plan") ? PlanChange.Verb.APPLY : PlanChange.Verb.DELETE;
    }
    List<PlanLimit> limits = new ArrayList<>();
    Map<String, Omitted> ofLimits = new HashMap<>();
    for (Map.Entry<String, JsonNode> each : json("limits", given(fields, "limits")).properties()) {
      Map<String, String> limit = fieldsOf(each.getValue());
      for (String field : limit.keySet()) {
        if (!LimitRow.DEFINITION.contains(field)) {
          throw LimitRow.bad("field", field, "does not belong in a plan's limit");
        }
      }
      limit.putAll(Map.of("workspace", "any", "name", each.getKey()));
      LimitRow row = LimitRow.parse("", limit, "");
      limits.add(row.toPut(null).terms());
      ofLimits.put(row.name(), row.omitted());
    }
    return new PlanChange.Put(
        new Plan(name, limits, isTrue(fields, "itemise"), 0),
        isTrue(fields, "default"),
        Omitted.where(field -> optional(fields, field.toString()) == null),
        ofLimits);
  }

  static WorkspaceChange.Action workspaceAction(
      String op, Map<String, String> fields, LogFile log) {
    if (op.equals("delete_workspace")) {
      return new WorkspaceChange.Delete(isTrue(fields, "purge"));
    }
    String anchor = optional(fields, "anchor");
    String from = optional(fields, "from");
    var edit =
        new WorkspaceEdit(
            optional(fields, "plan"),
            anchor == null
                ? null
                : WorkspaceEdit.Anchor.of(
                    WrittenTime.parse("anchor", anchor).in(ZoneOffset.UTC, "anchor")),
            optional(fields, "time_zone"),
            flag(fields, "itemise"),
            flag(fields, "suspended"));
    return new WorkspaceChange.Put(edit, from == null ? null : log.timeMs("from", from));
  }

  private static JsonNode json(String field, String text) {
    try {
      return LimitJson.JSON.readTree(text);
    } catch (JsonProcessingException _) {
      throw LimitRow.bad(field, text, "must be JSON, as the API has it");
    }
  }

  private static Map<String, String> fieldsOf(JsonNode object) {
    Map<String, String> fields = new HashMap<>();
    object.forEachEntry(
        (name, value) -> fields.put(name, value.isArray() ? value.toString() : value.asText("")));
    return fields;
  }

  private static boolean isTrue(Map<String, String> fields, String name) {
    return Objects.equals(flag(fields, name), true);
  }

  private static @Nullable Boolean flag(Map<String, String> fields, String name) {
    String text = optional(fields, name);
    if (text != null && !text.matches("(?i)true|false")) {
      throw LimitRow.bad(name, text, "must be true or false");
    }
    return text == null ? null : Boolean.valueOf(text);
  }

  private static @Nullable String optional(Map<String, String> fields, String name) {
    String text = fields.getOrDefault(name, "");
    return text.isEmpty() ? null : text;
  }
}
