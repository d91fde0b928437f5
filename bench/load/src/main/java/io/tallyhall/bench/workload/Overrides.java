package io.tallyhall.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.tallyhall.bench.json.StrictJson;
import java.util.List;
import java.util.stream.IntStream;

/** Changes to a workload file from the command line, each written {@code PATH=VALUE}. */
final class Overrides {
  /** The step that means a new last item of a list. */
  private static final String APPEND = "+";

  private Overrides() {}

  static void apply(String change, JsonNode workload) {
    int equals = change.indexOf('=');
    Checks.that(equals > 0, "--set " + change + ": write PATH=VALUE");
    String path = change.substring(0, equals);
    try {
      set(workload, List.of(path.split("\\.", -1)), value(change.substring(equals + 1)));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(path + ": not JSON: " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--set " + path + ": " + e.getMessage(), e);
    }
  }

  /** A word needs no quotes. */
  private static JsonNode value(String text) throws JsonProcessingException {
    Checks.that(!text.isBlank(), "the value is missing");
    return text.matches("(?!(true|false|null)$)\\p{Alpha}.*")
        ? TextNode.valueOf(text)
        : StrictJson.MAPPER.readTree(text);
  }

  private static void set(JsonNode parent, List<String> path, JsonNode value) {
    String step = path.getFirst();
    List<String> rest = path.subList(1, path.size());
    if (parent instanceof ArrayNode list && step.equals(APPEND) && rest.isEmpty()) {
      list.add(value);
    } else if (parent instanceof ArrayNode list) {
      for (int index : select(list, step)) {
        if (rest.isEmpty()) {
          list.set(index, value);
        } else {
          set(list.get(index), rest, value);
        }
      }
    } else if (!(parent instanceof ObjectNode object)) {
      throw new IllegalArgumentException("nothing there can have " + step);
    } else if (!rest.isEmpty()) {
      set(object.path(step), rest, value);
    } else if (value.isNull()) {
      object.remove(step);
    } else {
      object.set(step, value);
    }
  }

  /** By index, by name, or all with {@code *}. */
  private static int[] select(ArrayNode list, String step) {
    int[] found =
        IntStream.range(0, list.size())
            .filter(
                i ->
                    step.equals("*")
                        || step.equals(Integer.toString(i))
                        || step.equals(list.get(i).path("name").textValue()))
            .toArray();
    Checks.that(found.length > 0, "the list has no " + step);
    return found;
  }
}
