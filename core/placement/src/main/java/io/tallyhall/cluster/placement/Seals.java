package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.Seal;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Ends the seals that no {@link MergeAttempt} stands behind. The left range's leader logs that the
 * merge is off, and the sealed range's leader goes on once it has seen that. No timeout can do so.
 */
final class Seals {
  private record Question(Seal seal, Position first) {}

  /** {@code page} has what that node knows of the range before the sealed one. */
  private record Reply(boolean calledOff, RangePage page) {}

  private static final RpcMethod<Question, Reply> CALL_OFF =
      new RpcMethod<>("call-off-merge", Question.class, Reply.class);

  private static final long POLL_MILLIS = 25;
  private static final long CALL_TIMEOUT_MILLIS = 300;

  private final Site site;
  private final RouteFinder finder;
  private final RandomGenerator random;
  private final Predicate<Seal> isPursued;
  private final Set<Long> watched = new HashSet<>();

  Seals(Site site, RouteFinder finder, RandomGenerator random, Predicate<Seal> isPursued) {
    this.site = site;
    this.finder = finder;
    this.random = random;
    this.isPursued = isPursued;
    site.rpc()
        .serve(
            CALL_OFF,
            asked -> {
              Position before = asked.first().previous();
              return new Reply(
                  callOff(asked),
                  site.routes().page(site.routes().offered(new Bounds(before, before), 1)));
            });
  }

  void changed(ReplicaView view) {
    if (view.seal() != null && watched.add(view.group())) {
      lookSoon(view.group());
    }
  }

  private void lookSoon(long group) {
    site.timers().after(POLL_MILLIS, () -> look(group));
  }

  private void look(long group) {
    ReplicaView view = site.replicas().view(group);
    Seal seal = view == null ? null : view.seal();
    if (view == null || seal == null) {
      watched.remove(group);
      return;
    }
    var question = new Question(seal, requireNonNull(view.bounds()).first());
    if (callOff(question)) {
      site.host().merges().unseal(group, seal);
    } else if (view.leader() == site.book().selfId() && !isPursued.test(seal)) {
      ask(group, question);
      return;
    }
    lookSoon(group);
  }

  /** The left range may have left this node meanwhile. */
  private void ask(long group, Question question) {
    Position before = question.first().previous();
    finder.route(before);
    RangeDescriptor left = site.routes().owner(before);
    if (left == null) {
      lookSoon(group);
      return;
    }
    site.rpc()
        .call(
            left.contact(site.book(), random),
            CALL_OFF,
            question,
            CALL_TIMEOUT_MILLIS,
            reply -> {
              if (reply != null) {
                site.routes().learn(reply.page());
              }
              if (reply != null && reply.calledOff()) {
                site.host().merges().unseal(group, question.seal());
              }
              lookSoon(group);
            });
  }

  /** Returns whether the merge is known to be off. */
  private boolean callOff(Question question) {
    if (isPursued.test(question.seal())) {
      return false;
    }
    site.host().merges().callOff(question.seal());
    return site.host().merges().isCalledOff(question.seal(), question.first());
  }
}
