package io.tallyhall.cluster.operations;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.ReplicaNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Gathers what one {@code vouch} changed and what it refused, and puts that into a reply. */
final class VouchReport {
  private static final int RANGES_NAMED = 8;

  private final List<ReplicaNote> changed = new ArrayList<>();
  private final List<ReplicaNote> refused = new ArrayList<>();
  private final Set<String> silent = new TreeSet<>();
  private final Set<String> inDoubt = new TreeSet<>();

  void add(String node, VouchService.Result result) {
    (result.changed() ? changed : refused)
        .add(new ReplicaNote(node, result.range(), result.detail()));
  }

  /** The vouch was not sent to that node. */
  void silent(String node) {
    silent.add(node);
  }

  /** The vouch was sent, and no answer came. */
  void inDoubt(String node) {
    inDoubt.add(node);
  }

  AdminReply reply(boolean anyAnswered) {
    List<String> parts = new ArrayList<>(sentences("", changed));
    parts.addAll(sentences("refused: ", refused));
    if (!silent.isEmpty()) {
      parts.add("no answer from " + String.join(", ", silent));
    }
    if (!inDoubt.isEmpty()) {
      parts.add("the outcome on " + String.join(", ", inDoubt) + " is unknown; see status");
      return new AdminReply.Failed(Status.UNKNOWN, String.join("; ", parts));
    }
    if (changed.isEmpty()) {
      parts.addFirst(
          parts.isEmpty() ? "nothing changed: no replica waits for this" : "nothing changed");
    }
    String message = String.join("; ", parts);
    if (!anyAnswered) {
      return new AdminReply.Failed(Status.BUSY, message);
    }
    return changed.isEmpty() && !refused.isEmpty()
        ? new AdminReply.Failed(Status.CONFLICT, message)
        : new AdminReply.Vouched(message, changed, refused);
  }

  private static List<String> sentences(String prefix, List<ReplicaNote> notes) {
    return notes.stream()
        .collect(
            groupingBy(
                note -> note.node() + " " + note.detail(),
                TreeMap::new,
                mapping(ReplicaNote::range, toList())))
        .entrySet()
        .stream()
        .map(same -> "%s%s (%s)".formatted(prefix, same.getKey(), name(same.getValue())))
        .toList();
  }

  private static String name(List<Long> ranges) {
    String first =
        ranges.stream().sorted().limit(RANGES_NAMED).map(String::valueOf).collect(joining(", "));
    int more = ranges.size() - RANGES_NAMED;
    return (ranges.size() == 1 ? "range " : "ranges ")
        + first
        + (more > 0 ? " and " + more + " more" : "");
  }
}
