package io.tallyhall.cluster.messaging;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.RangeMessenger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The {@link RangeMessenger}. A message goes to the leader in this node's best route. A node that
 * gets one for a position it does not lead passes it on, and the first sender is told the better
 * route.
 *
 * <pre>
 * origin:8 hops:1 position:24 message
 * </pre>
 */
public final class RangeMessageRouter implements RangeMessenger {
  /** Where messages end up. */
  public interface Receiver {
    /** False if this node does not serve the position. */
    boolean deliver(Position to, byte[] payload);
  }

  private static final RpcMethod<RangePage, RpcMethod.Nothing> CORRECT =
      new RpcMethod<>("correct-route", RangePage.class, RpcMethod.Nothing.class);
  private static final int MAX_HOPS = 4;
  private static final long QUIET_MILLIS = 300;
  private static final long CORRECTION_GAP_MILLIS = 50;

  /** A leader that is silent for this long may be replaced soon, so a follower gets copies. */
  private static final long OVERDUE_MILLIS = 150;

  /** Long enough for most elections and handovers that this node is part of to end. */
  private static final Retry.Policy HOLD = Retry.Policy.pausing(1, 4, 20);

  private static final int MAX_HELD = 4_096;

  private record Envelope(long origin, int hops, Position to, byte[] payload) {}

  private final Environment environment;
  private final Peers peers;
  private final RpcEndpoint rpc;
  private final AddressBook book;
  private final RouteCache routes;
  private final RouteFinder finder;
  private final Queue<Envelope> local = new ArrayDeque<>();

  /** Node and group. Not a record, whose first use as a key takes milliseconds, in mid-split. */
  private final Set<List<Long>> recentCorrections = new HashSet<>();

  private final Map<Long, Long> unansweredSince = new HashMap<>();
  private Receiver receiver = (_, _) -> false;
  private int held;

  public RangeMessageRouter(
      Environment environment,
      Peers peers,
      RpcEndpoint rpc,
      AddressBook book,
      RouteCache routes,
      RouteFinder finder) {
    this.environment = environment;
    this.peers = peers;
    this.rpc = rpc;
    this.book = book;
    this.routes = routes;
    this.finder = finder;
    peers.listen(Peers.Topic.RANGE_MESSAGE, (_, message) -> receive(message));
    rpc.serve(
        CORRECT,
        page -> {
          routes.learn(page);
          return RpcMethod.NOTHING;
        });
  }

  public void deliverTo(Receiver ranges) {
    receiver = ranges;
  }

  @Override
  public void send(Position to, byte[] payload) {
    local.add(new Envelope(peers.self(), 0, to, payload));
  }

  /** Delivers or forwards the messages that were sent before this call. */
  public void flush() {
    for (int waiting = local.size(); waiting > 0; waiting--) {
      Envelope envelope = local.remove();
      if (!deliverOrForward(envelope)) {
        hold(envelope);
      }
    }
  }

  public boolean hasWork() {
    return !local.isEmpty();
  }

  private void receive(byte[] message) {
    ByteReader in = new ByteReader(message);
    Envelope envelope = new Envelope(in.fixed64(), in.u8(), Position.read(in), in.bytes());
    if (receiver.deliver(envelope.to(), envelope.payload())) {
      if (envelope.hops() > 1) {
        correct(envelope);
      }
    } else {
      correct(envelope);
      finder.freshen(envelope.to());
      if (!forward(envelope)) {
        hold(envelope);
      }
    }
  }

  private boolean deliverOrForward(Envelope envelope) {
    return receiver.deliver(envelope.to(), envelope.payload()) || forward(envelope);
  }

  /** False if no other node is known to try. A message that has made its last hop is dropped. */
  private boolean forward(Envelope envelope) {
    RangeDescriptor owner = routes.owner(envelope.to());
    long node = owner == null ? Peers.NOBODY : owner.contact(book, environment.random());
    if (owner != null && !book.isReachable(owner.leader())) {
      finder.freshen(envelope.to());
      rpc.probe(owner.leader(), QUIET_MILLIS);
    }
    if (book.member(node) == null || node == peers.self()) {
      return false;
    } else if (envelope.hops() < MAX_HOPS) {
      rpc.probe(node, QUIET_MILLIS);
      transmit(node, envelope, envelope.hops() + 1);
      if (owner != null && envelope.hops() == 0 && isOverdue(node)) {
        // As a second hop, so that a successor says who it is.
        owner.voters().stream()
            .filter(voter -> voter != node && voter != peers.self() && book.isReachable(voter))
            .findFirst()
            .ifPresent(voter -> transmit(voter, envelope, 2));
      }
    }
    return true;
  }

  /** Notes a message to that node, and says whether it has been silent since a much earlier one. */
  private boolean isOverdue(long node) {
    long now = environment.timers().nowMillis();
    long unansweredMillis = now - unansweredSince.computeIfAbsent(node, _ -> now);
    if (book.silenceMillis(node) < unansweredMillis) {
      unansweredSince.put(node, now);
      return false;
    }
    return unansweredMillis >= rpc.stretch(node, OVERDUE_MILLIS);
  }

  private void transmit(long node, Envelope envelope, int hops) {
    ByteWriter out = new ByteWriter(envelope.payload().length + 48);
    envelope.to().write(out.fixed64(envelope.origin()).u8(hops));
    peers.send(node, Peers.Topic.RANGE_MESSAGE, out.bytes(envelope.payload()).toArray());
  }

  private void hold(Envelope envelope) {
    if (held < MAX_HELD) {
      held++;
      Retry.run(environment.timers(), HOLD, retry -> awaitRoute(envelope, retry));
    }
  }

  private void awaitRoute(Envelope envelope, Retry retry) {
    boolean gone = !retry.isFirstAttempt() && deliverOrForward(envelope);
    if (gone || retry.isLastAttempt()) {
      held--;
    } else {
      finder.refresh(envelope.to(), QUIET_MILLIS, retry::again);
    }
  }

  private void correct(Envelope envelope) {
    RangeDescriptor owner = routes.owner(envelope.to());
    if (owner == null
        || routes.isWithheld()
        || envelope.origin() == peers.self()
        || book.member(envelope.origin()) == null) {
      return;
    }
    List<Long> correction = List.of(envelope.origin(), owner.group());
    if (recentCorrections.add(correction)) {
      environment.timers().after(CORRECTION_GAP_MILLIS, () -> recentCorrections.remove(correction));
      rpc.call(envelope.origin(), CORRECT, routes.pageOf(owner.group()), 1_000, _ -> {});
    }
  }
}
