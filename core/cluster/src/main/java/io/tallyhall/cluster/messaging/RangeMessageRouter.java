package io.tallyhall.cluster.messaging;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.RangeMessenger;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The {@link RangeMessenger}. A letter goes to the leader in this node's best route. A node that
 * gets one for a position it does not lead passes it on, and the first sender is told the better
 * route.
 *
 * <pre>
 * origin:8 hops:1 position:24 letter
 * </pre>
 */
public final class RangeMessageRouter implements RangeMessenger {
  /** Where letters end up. */
  public interface Letterbox {
    /** False if this node does not serve the position. */
    boolean deliver(Position to, byte[] letter);
  }

  private static final RpcMethod<RangePage, RpcMethod.Nothing> CORRECT =
      new RpcMethod<>("correct-route", RangePage.class, RpcMethod.Nothing.class);
  private static final int MAX_HOPS = 4;
  private static final long QUIET_MILLIS = 300;
  private static final long CORRECTION_GAP_MILLIS = 50;

  /** Long enough for most elections and handovers that this node is part of to end. */
  private static final long[] HOLD_MILLIS = {1, 4, 20};

  private static final int MAX_HELD = 4_096;

  private record Letter(long origin, int hops, Position to, byte[] text) {}

  private final Environment environment;
  private final Peers peers;
  private final RpcEndpoint calls;
  private final AddressBook book;
  private final RouteCache routes;
  private final RouteFinder finder;
  private final Queue<Letter> local = new ArrayDeque<>();

  /** Node and group. Not a record, whose first use as a key takes milliseconds, in mid-split. */
  private final Set<List<Long>> lately = new HashSet<>();

  private Letterbox letterbox = (_, _) -> false;
  private int held;

  public RangeMessageRouter(
      Environment environment,
      Peers peers,
      RpcEndpoint calls,
      AddressBook book,
      RouteCache routes,
      RouteFinder finder) {
    this.environment = environment;
    this.peers = peers;
    this.calls = calls;
    this.book = book;
    this.routes = routes;
    this.finder = finder;
    peers.listen(Peers.Topic.COURIER, (_, message) -> receive(message));
    calls.serve(
        CORRECT,
        page -> {
          routes.learn(page);
          return RpcMethod.NOTHING;
        });
  }

  public void deliverTo(Letterbox ranges) {
    letterbox = ranges;
  }

  @Override
  public void send(Position to, byte[] letter) {
    local.add(new Letter(peers.self(), 0, to, letter));
  }

  /** Delivers or dispatches the letters that were sent before this call. */
  public void flush() {
    for (int waiting = local.size(); waiting > 0; waiting--) {
      carry(local.remove(), 0);
    }
  }

  public boolean hasWork() {
    return !local.isEmpty();
  }

  private void receive(byte[] message) {
    ByteReader in = new ByteReader(message);
    Letter letter = new Letter(in.fixed64(), in.u8(), Position.read(in), in.bytes());
    if (letterbox.deliver(letter.to(), letter.text())) {
      if (letter.hops() > 1) {
        correct(letter);
      }
    } else {
      correct(letter);
      finder.freshen(letter.to());
      dispatch(letter, 0);
    }
  }

  private void carry(Letter letter, int tries) {
    if (!letterbox.deliver(letter.to(), letter.text())) {
      dispatch(letter, tries);
    }
  }

  private void dispatch(Letter letter, int tries) {
    RangeDescriptor owner = routes.owner(letter.to());
    long node = owner == null ? Peers.NOBODY : owner.contact(book, environment.random());
    if (owner != null && !book.isReachable(owner.leader())) {
      finder.freshen(letter.to());
      calls.probe(owner.leader(), QUIET_MILLIS);
    }
    if (book.member(node) == null || node == peers.self()) {
      hold(letter, tries);
    } else if (letter.hops() < MAX_HOPS) {
      calls.probe(node, QUIET_MILLIS);
      ByteWriter out = new ByteWriter(letter.text().length + 48);
      letter.to().write(out.fixed64(letter.origin()).u8(letter.hops() + 1));
      peers.send(node, Peers.Topic.COURIER, out.bytes(letter.text()).toArray());
    }
  }

  private void hold(Letter letter, int tries) {
    if (tries < HOLD_MILLIS.length && held < MAX_HELD) {
      held++;
      Runnable retry =
          () -> {
            held--;
            carry(letter, tries + 1);
          };
      finder.refresh(
          letter.to(), QUIET_MILLIS, () -> environment.timers().after(HOLD_MILLIS[tries], retry));
    }
  }

  private void correct(Letter letter) {
    RangeDescriptor owner = routes.owner(letter.to());
    if (owner == null || letter.origin() == peers.self() || book.member(letter.origin()) == null) {
      return;
    }
    List<Long> correction = List.of(letter.origin(), owner.group());
    if (lately.add(correction)) {
      environment.timers().after(CORRECTION_GAP_MILLIS, () -> lately.remove(correction));
      calls.call(letter.origin(), CORRECT, routes.pageOf(owner.group()), 1_000, _ -> {});
    }
  }
}
