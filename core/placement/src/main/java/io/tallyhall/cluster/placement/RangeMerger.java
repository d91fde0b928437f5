package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has each cold range that this node leads absorb its right neighbour, one at a time. */
public final class RangeMerger {
  private static final Logger LOG = LoggerFactory.getLogger(RangeMerger.class);

  /** Asks whether the range that begins there may be absorbed by one with that room. */
  private record Inquiry(Position first, MergePolicy.Weight room) {}

  /** {@code weight} is null if it may not. */
  private record Reply(RangePage page, MergePolicy.@Nullable Weight weight) {}

  private static final RpcMethod<Inquiry, Reply> MAY_ABSORB =
      new RpcMethod<>("may-absorb", Inquiry.class, Reply.class);

  /** In the time that a range takes to cool. */
  private static final int INQUIRIES = 20;

  /** After a failure, so that whatever was in the way can finish. */
  private static final long LEAST_REST_MILLIS = 2_000;

  private static final long CALL_TIMEOUT_MILLIS = 1_000;
  private static final long POLL_MILLIS = 1;
  private static final long MOVE_POLL_MILLIS = 20;

  private final Site site;
  private final MergePolicy policy;
  private final Relocations relocations;
  private final MoveRequester moveRequester;
  private final RouteFinder finder;
  private final RandomGenerator random;
  private final Seals seals;

  /** By group, for those that have room. */
  private final Map<Long, Long> asksAtMillis = new HashMap<>();

  private @Nullable MergeAttempt attempt;
  private boolean asking;
  private boolean enabled;
  private long merged;

  public RangeMerger(
      Site site,
      MergePolicy policy,
      Relocations relocations,
      MoveRequester moveRequester,
      RouteFinder finder,
      RandomGenerator random) {
    this.site = site;
    this.policy = policy;
    this.relocations = relocations;
    this.moveRequester = moveRequester;
    this.finder = finder;
    this.random = random;
    seals = new Seals(site, finder, random, seal -> attempt != null && attempt.seal.equals(seal));
    site.rpc().serve(MAY_ABSORB, (_, inquiry, reply) -> answer(inquiry, reply));
  }

  /** The ranges that those led here have absorbed since the node started. */
  public long merged() {
    return merged;
  }

  void changed(ReplicaView view) {
    seals.changed(view);
  }

  void dropped(long group) {
    policy.peaks.dropped(group);
    asksAtMillis.remove(group);
  }

  void tick(boolean wanted) {
    enabled = wanted && mayTakeALead() && policy.isOn() && site.host().merges().arePossible();
    if (policy.isOn()) {
      policy.tick();
    }
    if (enabled && attempt == null && !asking) {
      site.meter().inFocus().stream()
          .filter(this::isDue)
          .min(Comparator.comparingLong(view -> asksAtMillis.getOrDefault(view.group(), 0L)))
          .ifPresent(this::inquire);
    }
  }

  private boolean mayTakeALead() {
    return site.meter().actual().slow() == null
        && site.ranges().hasRoom()
        && !site.meter().isOutOfReach()
        && !site.meter().isOverloaded();
  }

  private boolean isDue(ReplicaView view) {
    if (!view.serving() || view.group() == Groups.DIRECTORY || policy.peaks.of(view) > 1) {
      asksAtMillis.remove(view.group());
      return false;
    }
    return asksAtMillis.computeIfAbsent(view.group(), _ -> firstInquiryMillis(view))
        <= site.nowMillis();
  }

  /**
   * One that may itself be absorbed waits for that first, or its neighbour would be moved twice.
   */
  private long firstInquiryMillis(ReplicaView view) {
    return site.nowMillis()
        + (policy.mayBeAbsorbed(requireNonNull(view.bounds())) ? 2 * gapMillis() : 0);
  }

  private long gapMillis() {
    return policy.coolingMillis() / INQUIRIES;
  }

  private boolean isFree(@Nullable ReplicaView view) {
    return enabled
        && view != null
        && view.serving()
        && relocations.isHealthy(view)
        && !relocations.isBusy(view.group())
        && view.voters().size() <= site.peerLoads().overview().members()
        && (attempt == null || attempt.seal.into() != view.group());
  }

  private void inquire(ReplicaView left) {
    asksAtMillis.put(left.group(), site.nowMillis() + gapMillis());
    Bounds bounds = requireNonNull(left.bounds());
    MergePolicy.Weight room = isFree(left) && policy.mayGrow(bounds) ? policy.roomIn(left) : null;
    if (room == null) {
      return;
    }
    Position first = bounds.last().next();
    finder.route(first);
    RangeDescriptor known = site.routes().owner(first);
    if (known == null || !policy.mayBeAbsorbed(known.bounds())) {
      return;
    }
    asking = true;
    site.rpc()
        .call(
            known.contact(site.book(), random),
            MAY_ABSORB,
            new Inquiry(first, room),
            CALL_TIMEOUT_MILLIS,
            reply -> {
              asking = false;
              if (reply != null) {
                site.routes().learn(reply.page());
                begin(left, reply);
              }
            });
  }

  private void answer(Inquiry inquiry, Consumer<Reply> reply) {
    RangePage page =
        site.routes().page(site.routes().offered(new Bounds(inquiry.first(), inquiry.first()), 1));
    ReplicaView right =
        page.ranges().isEmpty() ? null : site.host().view(page.ranges().getFirst().group());
    if (right == null
        || !isFree(right)
        || !requireNonNull(right.bounds()).first().equals(inquiry.first())
        || !policy.mayBeAbsorbed(right.bounds())
        || !policy.weightOf(right).fitsIn(inquiry.room())) {
      reply.accept(new Reply(page, null));
      return;
    }
    MergePolicy.Weight weight = policy.weightOf(right);
    site.host()
        .merges()
        .isSmallEnough(right.group(), fits -> reply.accept(new Reply(page, fits ? weight : null)));
  }

  private void begin(ReplicaView left, Reply reply) {
    MergePolicy.Weight weight = reply.weight();
    if (weight != null && isFree(site.replicas().view(left.group()))) {
      attempt =
          new MergeAttempt(
              site,
              policy,
              relocations,
              moveRequester,
              left,
              reply.page().ranges().getFirst(),
              weight);
      relocations.reserve(attempt.right);
      site.meter().setMerging(true);
      advance(attempt);
    }
  }

  private void advance(MergeAttempt current) {
    MergeAttempt.Outcome outcome = current.step();
    if (outcome == MergeAttempt.Outcome.UNDER_WAY && enabled) {
      site.timers()
          .after(current.isMoving() ? MOVE_POLL_MILLIS : POLL_MILLIS, () -> advance(current));
      return;
    }
    attempt = null;
    relocations.release(current.right);
    site.meter().setMerging(false);
    long left = current.seal.into();
    if (outcome == MergeAttempt.Outcome.MERGED) {
      LOG.debug("Merged range {} into range {}", current.right, left);
      merged++;
      policy.peaks.add(left, current.weight.peak());
      asksAtMillis.remove(left);
    } else {
      asksAtMillis.replace(left, site.nowMillis() + LEAST_REST_MILLIS + 4 * gapMillis());
    }
  }
}
