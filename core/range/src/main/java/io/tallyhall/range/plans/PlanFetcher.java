package io.tallyhall.range.plans;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.Waits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads plans from the range that has them. Nothing is cached, so a call meets every change of a
 * plan that was acknowledged before it. All calls that arrive during one question share the next.
 */
public final class PlanFetcher {
  private static final String SILENT = "busy: the range that has the plans does not answer";
  private static final long ASK_AGAIN_NANOS = 100_000_000;
  private static final int MAX_WAITERS = 50_000;

  /** Exactly one of its methods is called. */
  public interface Waiter {
    /** Whatever uses the plan must be submitted before this returns: see {@link #askAnew}. */
    void fetched(@Nullable Plan plan);

    void refuse(String reason);

    /** The range has another leader. */
    void startOver();
  }

  private record Waiting(Waiter waiter, long sinceNanos) {}

  /** About one plan. */
  private static final class Inquiry {
    final ArrayDeque<Waiting> asked = new ArrayDeque<>();
    final ArrayDeque<Waiting> later = new ArrayDeque<>();

    /** 0 until the question is sent. */
    long id;

    long sentAtNanos;
  }

  private final LeaderTerm term;
  private final LeaderContext node;
  private final Map<String, Inquiry> inquiries = new LinkedHashMap<>();
  private int waiters;

  /**
   * A call has waited in vain, and no answer has come since. Calls are then refused at once, since
   * one that still waits at its deadline ends as {@code unknown}.
   */
  private boolean silent;

  PlanFetcher(LeaderTerm term) {
    this.term = term;
    node = term.node();
  }

  public void fetch(String name, Waiter waiter) {
    if (silent || waiters == MAX_WAITERS) {
      waiter.refuse(SILENT);
      return;
    }
    waiters++;
    if (!inquiries.containsKey(name)) {
      node.soon(() -> askAnew(name));
      term.pipeline().keepTicking();
    }
    inquiries
        .computeIfAbsent(name, _ -> new Inquiry())
        .later
        .add(new Waiting(waiter, node.nanos()));
  }

  /**
   * An earlier answer is then ignored. It could give a workspace a version that an apply has
   * passed.
   */
  void askAnew(String name) {
    Inquiry inquiry = inquiries.get(name);
    if (inquiry != null) {
      inquiry.asked.addAll(inquiry.later);
      inquiry.later.clear();
      inquiry.id = node.random().nextLong(1, Long.MAX_VALUE);
      send(name, inquiry);
    }
  }

  void receive(PlanMessage.Reply reply) {
    silent = false;
    Inquiry inquiry = inquiries.get(reply.name());
    if (inquiry != null && inquiry.id == reply.id()) {
      List<Waiter> answered = take(inquiry.asked, Long.MAX_VALUE);
      goOn(reply.name(), inquiry);
      answered.forEach(waiter -> waiter.fetched(reply.plan()));
    }
  }

  /** True while a call waits. */
  boolean tick() {
    if (inquiries.isEmpty()) {
      return false;
    }
    List<Waiter> late = takeWaitingSince(node.nanos() - term.waits().nanos(Waits.Wait.PLAN));
    silent |= !late.isEmpty();
    late.forEach(waiter -> waiter.refuse(SILENT));
    for (String name : List.copyOf(inquiries.keySet())) {
      goOn(name, requireNonNull(inquiries.get(name)));
    }
    return true;
  }

  void resign() {
    List<Waiter> all = takeWaitingSince(Long.MAX_VALUE);
    inquiries.clear();
    all.forEach(Waiter::startOver);
  }

  private void goOn(String name, Inquiry inquiry) {
    boolean isOver = inquiry.asked.isEmpty() && !silent;
    if (isOver && inquiry.later.isEmpty()) {
      inquiries.remove(name);
    } else if (isOver) {
      askAnew(name);
    } else if (node.nanos() - inquiry.sentAtNanos >= ASK_AGAIN_NANOS) {
      send(name, inquiry);
    }
  }

  private void send(String name, Inquiry inquiry) {
    inquiry.sentAtNanos = node.nanos();
    var question = new PlanMessage.Question(term.ledger().bounds().first(), inquiry.id, name);
    node.messenger().send(PlanChange.POSITION, question.encode());
  }

  private List<Waiter> takeWaitingSince(long nanos) {
    List<Waiter> taken = new ArrayList<>();
    for (Inquiry inquiry : inquiries.values()) {
      taken.addAll(take(inquiry.asked, nanos));
      taken.addAll(take(inquiry.later, nanos));
    }
    return taken;
  }

  private List<Waiter> take(ArrayDeque<Waiting> queue, long sinceNanos) {
    List<Waiter> taken = new ArrayList<>();
    while (!queue.isEmpty() && queue.element().sinceNanos <= sinceNanos) {
      taken.add(queue.remove().waiter);
    }
    waiters -= taken.size();
    return taken;
  }
}
