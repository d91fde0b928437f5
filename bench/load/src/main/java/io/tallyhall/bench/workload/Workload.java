package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.files.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole workload file. */
public record Workload(
    @JsonProperty(required = true) int format,
    @JsonProperty(required = true) String name,
    @Nullable String about,
    @JsonProperty(required = true) long seed,
    @JsonProperty(required = true) double durationS,
    @JsonProperty(required = true) double warmupS,
    @Nullable Integer nodes,
    @JsonProperty(required = true) List<Group> groups,
    @JsonProperty(required = true) List<Event> events,
    @Nullable List<Event> before,
    @Nullable List<Event> steps) {
  private static final int MAX_MEBIBYTES = 16;
  private static final Pattern ROLE =
      Pattern.compile(
          "(?:leader|follower|receiver):(.+)|node:.+|busiest|coordinator|outsider|any|last");

  public Workload {
    Checks.that(format == 1, "format must be 1");
    Checks.within("duration_s", durationS, 0.001, Checks.MAX_SECONDS);
    Checks.that(warmupS >= 0 && warmupS < durationS, "warmup_s must be from 0 to below duration_s");
    Checks.within("nodes", nodes == null ? 1 : nodes, 1, 1_000);
    Checks.that(!groups.isEmpty(), "groups must not be empty");
    Map<String, Group> byName = new HashMap<>();
    for (Group group : groups) {
      Checks.that(byName.put(group.name(), group) == null, "two groups are named " + group.name());
    }
    events = events.stream().sorted(Comparator.comparingDouble(Event::atS)).toList();
    for (Event event : events) {
      Checks.within("at_s", event.atS(), 0, durationS);
      check(event, byName);
    }
    for (Event step :
        Stream.of(before, steps).filter(Objects::nonNull).flatMap(List::stream).toList()) {
      Checks.within("a step's at_s", step.atS(), 0, durationS);
      Checks.that(
          !(step instanceof Event.RateChange
              || step instanceof Event.Replay
              || step instanceof Event.Rollover),
          "surge, flood, replay and rollover cannot be steps");
      check(step, byName);
    }
    Checks.that(
        before == null || before.stream().noneMatch(Event.OnGroup.class::isInstance),
        "no workspace exists yet in before");
  }

  /**
   * @param changes each {@code PATH=VALUE}, made before the workload is checked
   * @throws IllegalArgumentException naming the field that is wrong
   */
  public static Workload parse(String json, String... changes) throws IOException {
    try {
      refuseNulls(json);
      JsonNode tree = StrictJson.MAPPER.readTree(json);
      Checks.that(tree.isObject(), "workload: it must be a JSON object");
      for (String change : changes) {
        Overrides.apply(change, tree);
      }
      refuseNulls(tree.toString());
      for (int i = 0; i < tree.path("events").size(); i++) {
        Checks.that(
            tree.path("events").path(i).has("at_s"), "workload.events[" + i + "]: at_s is missing");
      }
      return StrictJson.MAPPER.treeToValue(tree, Workload.class);
    } catch (JsonMappingException e) {
      String path =
          e.getPath().stream()
              .map(
                  it ->
                      it.getFieldName() == null
                          ? "[" + it.getIndex() + "]"
                          : "." + it.getFieldName())
              .collect(Collectors.joining());
      throw new IllegalArgumentException("workload" + path + ": " + problem(e), e);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "workload: not JSON at line "
              + e.getLocation().getLineNr()
              + ": "
              + e.getOriginalMessage(),
          e);
    }
  }

  public static Workload read(Path file, String... changes) throws IOException {
    return parse(TextFile.read(file, MAX_MEBIBYTES), changes);
  }

  /** The same traffic and events over another length of time. */
  public Workload lasting(double seconds, double warmupSeconds) {

    return new Workload(
        format, name, about, seed, seconds, warmupSeconds, nodes, groups, events, before, steps);
  }

  /** A gentle run on other workspaces, after which the JVMs have compiled what this one needs. */
  public Workload rehearsal(double seconds) {
    return new Workload(
        format,
        name,
        about,
        seed,
        seconds,
        0,
        nodes,
        groups.stream().map(it -> it.rehearsal(seconds)).toList(),
        List.of(),
        null,
        null);
  }

  /** How many nodes to start. A move takes a shard to other servers, so there must be some. */
  public int nodeCount() {
    return Objects.requireNonNullElse(
        nodes, events.stream().anyMatch(Event.Move.class::isInstance) ? 6 : 3);
  }

  public int seconds() {
    return (int) Math.ceil(durationS);
  }

  public <T extends Event.OnGroup> List<T> events(Class<T> kind, Group group) {
    return events.stream()
        .filter(kind::isInstance)
        .map(kind::cast)
        .filter(event -> event.group().equals(group.name()))
        .toList();
  }

  private static void refuseNulls(String json) throws IOException {
    try (JsonParser parser = StrictJson.MAPPER.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        Checks.that(
            token != JsonToken.VALUE_NULL,
            "workload: " + parser.getParsingContext().pathAsPointer() + " must not be null");
      }
    }
  }

  private static String problem(JsonMappingException e) {
    if (e instanceof UnrecognizedPropertyException) {
      return "unknown field";
    }
    return e.getCause() instanceof IllegalArgumentException cause
        ? String.valueOf(cause.getMessage())
        : e.getOriginalMessage();
  }

  private static void check(Event event, Map<String, Group> groups) {
    switch (event) {
      case Event.OnGroup onGroup -> {
        Group group = named(onGroup.group(), groups);
        Checks.within("an event's limit", onGroup.limit(), 0, group.limits().size() - 1);
        Checks.that(
            !(event instanceof Event.Replay) || group.history() > 0,
            "replay needs a group with history");
        Checks.that(
            !(event instanceof Event.Refund) || group.subjects() == null,
            "refund needs a group without subjects");
        Checks.that(
            !(event instanceof Event.RateChange) || group.client().inFlight() == null,
            "surge and flood need a group without in_flight");
      }
      case Event.OnServer onServer -> {
        var role = ROLE.matcher(onServer.server());
        Checks.that(role.matches(), "server must match " + ROLE);
        if (role.group(1) != null) {
          var _ = named(role.group(1), groups);
        }
      }
      case Event.Expect expect when expect.group() != null -> {
        var _ = named(expect.group(), groups);
      }
      case Event.Mark _, Event.Customers _, Event.OnCluster _ -> {}
    }
  }

  private static Group named(String name, Map<String, Group> groups) {
    Group group = groups.get(name);
    if (group == null) {
      throw new IllegalArgumentException("an event names " + name + ", which is no group");
    }
    return group;
  }
}
