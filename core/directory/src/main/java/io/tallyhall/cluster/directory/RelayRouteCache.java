package io.tallyhall.cluster.directory;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.directory.DirectoryProtocol.Cursor;
import io.tallyhall.cluster.directory.DirectoryProtocol.RangeChanges;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangeIndex;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.Groups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A relay's copy of every range's descriptor, and of the members that they name. */
final class RelayRouteCache {
  private final RangeIndex ranges = new RangeIndex();
  private final Map<Long, Member> members = new HashMap<>();
  private final RangeFeed feed = new RangeFeed();

  void learn(RangePage page) {
    for (Member member : page.members()) {
      members.merge(
          member.id(), member, (known, told) -> told.revision() > known.revision() ? told : known);
    }
    for (RangeDescriptor range : page.ranges()) {
      if (range.isNewerThan(ranges.get(range.group())) && !ranges.isAbsorbed(range)) {
        ranges.put(range).forEach(absorbed -> feed.forget(absorbed.group()));
        feed.changed(range.group());
      }
    }
  }

  /** Null unless the first position's owner is known. */
  @Nullable RangePage within(Bounds bounds) {
    return ranges.owner(bounds.first()) == null
        ? null
        : RangePage.of(ranges.within(bounds, DirectoryProtocol.PAGE), members::get);
  }

  /** Null unless all are known. */
  @Nullable RangePage members(List<Long> ids) {
    List<Member> known = ids.stream().map(members::get).filter(Objects::nonNull).toList();
    return known.size() < ids.size() ? null : new RangePage(List.of(), known);
  }

  RangePage directory() {
    return page(List.of(Groups.DIRECTORY));
  }

  RangeChanges after(Cursor cursor, RandomGenerator random) {
    return feed.after(cursor, random, this::page);
  }

  private RangePage page(List<Long> groups) {
    return RangePage.of(
        groups.stream().map(ranges::get).filter(Objects::nonNull).toList(), members::get);
  }
}
