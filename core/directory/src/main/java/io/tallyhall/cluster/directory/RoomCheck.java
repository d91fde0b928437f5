package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.RangeRoom;
import io.tallyhall.storage.Shortage;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds to a cluster's health the nodes that lack room, and the ranges that this stops. */
public final class RoomCheck {
  private static final int MAX_LISTED = 100;

  private record Lacking(String name, Shortage shortage) {}

  private final Set<Long> up = new HashSet<>();
  private final Map<Long, Lacking> lacking = new LinkedHashMap<>();

  /** Notes a running node. All others count as down. */
  public void up(long node, @Nullable Report report) {
    up.add(node);
    if (report != null && report.shortage() != null) {
      lacking.put(node, new Lacking(report.member().name(), report.shortage()));
    }
  }

  public AdminReply.Health addTo(AdminReply.Health health, List<RangeDescriptor> groups) {
    if (lacking.isEmpty()) {
      return health;
    }
    List<Long> waiting = health.unavailable().stream().map(AdminReply.Wait::range).toList();
    List<RangeDescriptor> starved =
        groups.stream()
            .filter(group -> waitsForRoom(group) && !waiting.contains(group.group()))
            .toList();
    return health.withoutRoom(
        lacking.values().stream()
            .map(node -> new AdminReply.FullNode(node.name(), node.shortage().resource().label()))
            .distinct()
            .limit(MAX_LISTED)
            .toList(),
        Math.min(health.ranges(), health.unavailableRanges() + starved.size()),
        Stream.concat(health.unavailable().stream(), starved.stream().map(this::waitOf))
            .limit(MAX_LISTED)
            .toList());
  }

  private boolean waitsForRoom(RangeDescriptor group) {
    List<Long> voters = group.voters();
    return group.group() != Groups.DIRECTORY
        && 2 * voters.stream().filter(up::contains).count() > voters.size()
        && RangeRoom.isStarved(voters, this::shortageOf, node -> !up.contains(node));
  }

  private @Nullable Shortage shortageOf(long node) {
    Lacking found = lacking.get(node);
    return found == null ? null : found.shortage();
  }

  private AdminReply.Wait waitOf(RangeDescriptor group) {
    List<String> names =
        group.voters().stream()
            .map(lacking::get)
            .filter(Objects::nonNull)
            .map(Lacking::name)
            .toList();
    String text =
        "room for new keys on "
            + String.join(", ", names)
            + ": add disk or index memory, or wait for keys to expire";
    return new AdminReply.Wait(group.group(), text, names, null);
  }
}
