package io.tallyhall.simulation.world;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * After a vouch, a range refuses the unknown keys that were first sent before it. A run's faults
 * leave a vouch nothing to lose, so its callers send those keys again with a later time, as an
 * operator who knows that would have them do. The audits then see if one is decided twice.
 *
 * <p>Only a key that was refused gets a later time, and only where a vouch can have left its mark.
 * Any other such refusal goes to the audits as it is.
 */
public final class HarmlessVouches {
  private static final long SURELY_REMEMBERED_MS = NodeSettings.MIN_RETENTION_MS - 1_000;
  private static final Answer SEND_AGAIN = new Answer.Retry(Status.BUSY, "sent too early", 0, null);

  private record Key(String workspace, String key) {
    static Key of(Request.Decide decide) {
      return new Key(decide.workspace(), decide.key());
    }
  }

  private final World world;
  private final Supplier<Stream<ReplicaView>> replicas;
  private final long foundedAtMs;
  private final Set<Long> vouchedRanges = new HashSet<>();
  private final List<Bounds> marked = new ArrayList<>();
  private final Map<Key, Long> refusedAtMs = new HashMap<>();

  HarmlessVouches(World world, Supplier<Stream<ReplicaView>> replicas) {
    this.replicas = replicas;
    this.world = world;
    this.foundedAtMs = world.epochMillis();
  }

  public void noteOneFor(long range) {
    vouchedRanges.add(range);
    replicas.get().filter(replica -> replica.group() == range).forEach(this::changed);
  }

  /** A merge carries a mark to the other range's keys. */
  void changed(ReplicaView replica) {
    Bounds bounds = replica.bounds();
    if (bounds != null
        && replica.group() != Groups.DIRECTORY
        && (vouchedRanges.contains(replica.group()) || mayHaveMarked(bounds))
        && marked.stream().noneMatch(each -> each.covers(bounds))) {
      marked.add(bounds);
    }
  }

  public boolean mayHaveMarked(Bounds bounds) {
    return marked.stream().anyMatch(bounds::overlaps);
  }

  public Request redated(Request request) {
    if (request instanceof Request.Decide decide && isRemembered(decide)) {
      long laterMs = refusedAtMs.getOrDefault(Key.of(decide), 0L);
      return decide.firstSentAtMs() < laterMs ? decide.firstSentAt(laterMs) : request;
    }
    return request;
  }

  public Answer excused(Request request, Answer answer) {
    if (request instanceof Request.Decide decide
        && isRemembered(decide)
        && answer instanceof Answer.Refused refused
        && refused.message().contains("before a vouch")
        && mayMeetAMark(decide)) {
      world.reached("a key from before a vouch was refused");
      refusedAtMs.put(Key.of(decide), world.epochMillis());
      return SEND_AGAIN;
    }
    return answer;
  }

  /** A key with a subject visits that subject's range too. */
  private boolean mayMeetAMark(Request.Decide decide) {
    Position own = Position.of(decide.workspace(), decide.key());
    return Stream.of(own, decide.position(), own.movedBy(decide.party().offsetFrom(own)))
        .anyMatch(position -> marked.stream().anyMatch(bounds -> bounds.contains(position)));
  }

  private boolean isRemembered(Request.Decide decide) {
    return decide.firstSentAtMs()
        >= Math.max(foundedAtMs, world.epochMillis() - SURELY_REMEMBERED_MS);
  }
}
