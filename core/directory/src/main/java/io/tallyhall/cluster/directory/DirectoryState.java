package io.tallyhall.cluster.directory;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.cluster.directory.DirectoryCommand.GoOnAlone;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RecordJson;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangeIndex;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the directory's replicas agree on: members, range descriptors and settings. */
public final class DirectoryState implements StateMachine {
  /** {@code predecessor} is the identity that had its name before, or nobody. */
  record Listed(Member member, boolean draining, long predecessor) {}

  /** Identities that are no longer members. Only a replaced one may come back. */
  private record Former(long id, boolean removed, String name) {}

  private record Piece(
      int format,
      List<Listed> members,
      List<Former> former,
      List<RangeDescriptor> ranges,
      @Nullable SharedSettings settings,
      List<GoOnAlone> alone) {}

  private record OnApplied(Runnable applied) {}

  private static final int FORMAT = 1;
  private static final int PIECE_ITEMS = 400;

  private final Map<Long, Listed> members = new LinkedHashMap<>();
  private final NavigableMap<String, NavigableMap<Integer, Listed>> byName = new TreeMap<>();
  private final Map<Long, Former> former = new LinkedHashMap<>();
  private final RangeIndex ranges = new RangeIndex();
  private final RangeFeed feed = new RangeFeed();
  private final Map<Long, Integer> replicaCounts = new HashMap<>();
  private final Map<Long, GoOnAlone> goingAlone = new TreeMap<>();
  private SharedSettings settings = SharedSettings.EMPTY;
  private @Nullable Replica leading;

  /** While it leads: the settings' values once all that it has proposed is applied. */
  private SharedSettings proposedSettings = SharedSettings.EMPTY;

  public static Factory factory() {
    RecordJson.prepare(DirectoryCommand.class, Piece.class);
    RecordJson.prepare(DirectoryCommand.class.getPermittedSubclasses());
    return new Factory() {
      @Override
      public StateMachine empty(Bounds bounds) {
        return new DirectoryState();
      }

      @Override
      public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
        DirectoryState state = new DirectoryState();
        pieces.forEachRemaining(piece -> state.load(RecordJson.read(piece, Piece.class)));
        return state;
      }
    };
  }

  @Nullable Listed listed(long id) {
    return members.get(id);
  }

  @Nullable Member member(long id) {
    Listed listed = members.get(id);
    return listed == null ? null : listed.member();
  }

  /** In the order in which they joined. */
  Collection<Listed> members() {
    return members.values();
  }

  /** Of the nodes, each of which has a member for each lane. */
  NavigableSet<String> names() {
    return byName.navigableKeySet();
  }

  List<Listed> lanesOf(String name) {
    return List.copyOf(lanesByNumber(name).values());
  }

  /** That member and the other lanes of its node. */
  List<Listed> lanesWith(long id) {
    Member member = member(id);
    return member == null ? List.of() : lanesOf(member.name());
  }

  @Nullable Listed lane(String name, int number) {
    return lanesByNumber(name).get(number);
  }

  boolean isGone(long id) {
    return former.containsKey(id);
  }

  boolean wasRemoved(long id) {
    Former entry = former.get(id);
    return entry != null && entry.removed();
  }

  /** Empty for a member, and for one that left before release 0.5.0. */
  String formerName(long id) {
    Former entry = former.get(id);
    return entry == null ? "" : entry.name();
  }

  /** False if the other voter has the right, or has used it. */
  boolean allows(GoOnAlone claim) {
    GoOnAlone standing = goingAlone.get(claim.group());
    RangeDescriptor listed = ranges.get(claim.group());
    return (standing == null || standing.node() == claim.node())
        && (listed == null
            || listed.nodes().contains(claim.node())
            || listed.generation() <= claim.generation());
  }

  RangeIndex ranges() {
    return ranges;
  }

  RangeFeed feed() {
    return feed;
  }

  int replicasOn(long node) {
    return replicaCounts.getOrDefault(node, 0);
  }

  /** The replicas that are still listed on the identities which had that member's name before. */
  int replicasInheritedBy(Listed heir) {
    // A new first lane has replaced the other lanes too.
    Listed first = lane(heir.member().name(), 0);
    if (heir.predecessor() == Peers.NOBODY
        && (first == null || first.predecessor() == Peers.NOBODY)) {
      return 0;
    }
    // An image of 0.4.0 has no former names.
    return former.values().stream()
        .filter(old -> old.id() == heir.predecessor() || old.name().equals(heir.member().name()))
        .mapToInt(old -> replicasOn(old.id()))
        .sum();
  }

  SharedSettings settings() {
    return settings;
  }

  /** What a change that is proposed now will meet, if it is applied at all. */
  SharedSettings proposedSettings() {
    return proposedSettings;
  }

  boolean isLeading() {
    return leading != null;
  }

  /** False if nothing was proposed. After a change of leader, {@code applied} may never run. */
  boolean propose(DirectoryCommand change, Runnable applied) {
    if (leading == null || !leading.canPropose()) {
      return false;
    }
    if (change instanceof DirectoryCommand.SetSetting set) {
      proposedSettings = proposedSettings.with(set.key(), set.value());
    }
    leading.propose(RecordJson.write(change), new OnApplied(applied));
    return true;
  }

  @Override
  public void apply(byte[] command, @Nullable Object proposal) {
    switch (RecordJson.read(command, DirectoryCommand.class)) {
      case DirectoryCommand.Register(Member member) -> {
        register(member);
        agreeOnSettings();
      }
      case DirectoryCommand.Publish(List<RangeDescriptor> published) ->
          published.forEach(this::publish);
      case DirectoryCommand.SetDraining(long node, boolean draining) -> {
        for (Listed listed : lanesWith(node)) {
          list(new Listed(listed.member(), draining, listed.predecessor()));
        }
      }
      case DirectoryCommand.Remove(long node) -> {
        lanesWith(node).forEach(lane -> unlist(lane.member().id(), true));
        agreeOnSettings();
      }
      case GoOnAlone claim -> {
        if (allows(claim)) {
          goingAlone.merge(claim.group(), claim, (was, now) -> was.term() > now.term() ? was : now);
        }
      }
      case DirectoryCommand.SetSetting set -> settings = settings.with(set.key(), set.value());
    }
    if (proposal instanceof OnApplied(Runnable applied)) {
      applied.run();
    }
  }

  @Override
  public List<StateMachine> split(List<Bounds> children) {
    throw new AssertionError("the directory is never split");
  }

  @Override
  public Image freeze() {
    List<Listed> frozenMembers = List.copyOf(members.values());
    List<RangeDescriptor> frozenRanges = List.copyOf(ranges.all());
    Piece head =
        new Piece(
            FORMAT,
            List.of(),
            List.copyOf(former.values()),
            List.of(),
            settings,
            List.copyOf(goingAlone.values()));
    return pieces -> {
      pieces.accept(RecordJson.write(head));
      for (int at = 0;
          at < Math.max(frozenMembers.size(), frozenRanges.size());
          at += PIECE_ITEMS) {
        pieces.accept(
            RecordJson.write(
                new Piece(
                    FORMAT,
                    part(frozenMembers, at),
                    List.of(),
                    part(frozenRanges, at),
                    null,
                    List.of())));
      }
    };
  }

  @Override
  public void lead(Replica replica) {
    leading = replica;
    proposedSettings = settings;
  }

  @Override
  public void follow() {
    leading = null;
  }

  private static <T> List<T> part(List<T> items, int from) {
    return items.subList(Math.min(from, items.size()), Math.min(from + PIECE_ITEMS, items.size()));
  }

  private void load(Piece piece) {
    if (piece.format() != FORMAT) {
      throw new MalformedException("the directory has unknown format " + piece.format());
    }
    piece.members().forEach(this::list);
    piece.former().forEach(entry -> former.put(entry.id(), entry));
    piece.ranges().forEach(this::publish);
    piece.alone().forEach(claim -> goingAlone.put(claim.group(), claim));
    settings = Objects.requireNonNullElse(piece.settings(), settings);
  }

  private void register(Member member) {
    if (wasRemoved(member.id())) {
      return;
    }
    Listed before = members.get(member.id());
    long predecessor = before == null ? Peers.NOBODY : before.predecessor();
    Listed namesake = lane(member.name(), member.lane());
    if (namesake != null && namesake.member().id() != member.id()) {
      predecessor = namesake.member().id();
      unlist(predecessor, false);
    }
    if (member.lane() == 0) {
      // A new folder replaces every lane, and an old one those that it lacks.
      int kept = namesake != null && namesake.member().id() != member.id() ? 1 : member.lanes();
      List.copyOf(lanesByNumber(member.name()).tailMap(kept).values())
          .forEach(lane -> unlist(lane.member().id(), false));
    }
    Listed drainsLike = before != null ? before : lane(member.name(), 0);
    if (before != null) {
      dropName(before.member());
      // Relays learn addresses along with the ranges that name them.
      ranges.all().stream()
          .filter(range -> range.nodes().contains(member.id()))
          .forEach(range -> feed.changed(range.group()));
    }
    former.remove(member.id());
    list(new Listed(member, drainsLike != null && drainsLike.draining(), predecessor));
  }

  private void agreeOnSettings() {
    settings = settings.agreedBy(members.values().stream().map(Listed::member).toList());
  }

  private void list(Listed listed) {
    members.put(listed.member().id(), listed);
    byName
        .computeIfAbsent(listed.member().name(), _ -> new TreeMap<>())
        .put(listed.member().lane(), listed);
  }

  private NavigableMap<Integer, Listed> lanesByNumber(String name) {
    return byName.getOrDefault(name, Collections.emptyNavigableMap());
  }

  private void dropName(Member member) {
    NavigableMap<Integer, Listed> lanes = lanesByNumber(member.name());
    lanes.remove(member.lane());
    if (lanes.isEmpty()) {
      byName.remove(member.name());
    }
  }

  private void unlist(long node, boolean removed) {
    Listed listed = members.remove(node);
    if (listed != null) {
      dropName(listed.member());
      former.put(node, new Former(node, removed, listed.member().name()));
    }
  }

  private void publish(RangeDescriptor range) {
    RangeDescriptor before = ranges.get(range.group());
    if (range.isNewerThan(before) && !ranges.isAbsorbed(range)) {
      if (before != null) {
        before.nodes().forEach(node -> replicaCounts.merge(node, -1, Integer::sum));
      }
      range.nodes().forEach(node -> replicaCounts.merge(node, 1, Integer::sum));
      ranges.put(range).forEach(this::forget);
      feed.changed(range.group());
      goingAlone.computeIfPresent(
          range.group(), (_, claim) -> hasMovedOn(range, claim) ? null : claim);
    }
  }

  private void forget(RangeDescriptor absorbed) {
    absorbed.nodes().forEach(node -> replicaCounts.merge(node, -1, Integer::sum));
    feed.forget(absorbed.group());
    goingAlone.remove(absorbed.group());
  }

  /** Both voters have elected a leader since the claim, or the claimant has gone on alone. */
  private static boolean hasMovedOn(RangeDescriptor range, GoOnAlone claim) {
    return range.leader() != Peers.NOBODY && range.term() > claim.term();
  }
}
