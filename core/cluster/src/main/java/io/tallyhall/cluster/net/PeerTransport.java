package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Peers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Peers} over a {@link Network}. A frame names its cluster and its addressee, so a new
 * identity at an old address, or a node of another cluster, never acts on it. About once a second a
 * frame also introduces its sender, which is how addresses spread. A sender at another address than
 * the known one is only a guest.
 */
public final class PeerTransport implements Peers {
  private static final long NO_CLUSTER = 0;

  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final long GREETING_MILLIS = 1_000;

  /** A larger array can stall the thread that allocates it. */
  private static final int FULL_FRAME_BYTES = 240 << 10;

  private static final int BULKY_CALL_BYTES = 64 << 10;
  private static final byte[] NO_GREETING = {};

  /** Takes what was sent to this address and not to an identity. */
  interface GuestListener {
    void receive(Member sender, byte[] message);
  }

  private static final class Outbox {
    final long node;
    final Network.Lane lane;
    final List<PeerFrame.Part> parts = new ArrayList<>();
    int bytes;

    Outbox(long node, Network.Lane lane) {
      this.node = node;
      this.lane = lane;
    }
  }

  private final Network network;
  private final AddressBook book;
  private final ClusterFormat format;
  private final Map<Topic, Listener> listeners = new EnumMap<>(Topic.class);
  private final Map<Long, Outbox> urgent = new LinkedHashMap<>();
  private final Map<Long, Outbox> bulk = new LinkedHashMap<>();
  private final Queue<Runnable> toSelf = new ArrayDeque<>();
  private GuestListener guests = (_, _) -> {};
  private Consumer<Member> sightings = _ -> {};
  private Member introduced;
  private byte[] greeting;
  private LongPredicate onlyVoters = _ -> true;
  private long cluster;
  private long dropped;

  public PeerTransport(Network network, AddressBook book) {
    this.network = network;
    this.book = book;
    this.introduced = book.self();
    this.greeting = RecordJson.write(book.self());
    this.format = new ClusterFormat(book.self().format());
  }

  public ClusterFormat format() {
    return format;
  }

  @Override
  public long self() {
    return book.selfId();
  }

  @Override
  public String nameOf(long node) {
    return book.nameOf(node);
  }

  /** With 0, it is out again: it sends and takes only guests' frames. */
  public void enter(long admittedTo) {
    cluster = admittedTo;
  }

  @Override
  public boolean allRead(Topic topic) {
    return topic.compareTo(Topic.PULSE) < 0 || format.inUse() >= ClusterFormat.RELEASE_0_4;
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    listeners.put(topic, listener);
  }

  public void confirmOnlyVotersBy(LongPredicate check) {
    onlyVoters = check;
  }

  @Override
  public boolean confirmOnlyVoter(long group) {
    return onlyVoters.test(group);
  }

  void listenToGuests(GuestListener listener) {
    guests = listener;
  }

  /** Until this node is admitted, the listener hears of every cluster member that writes here. */
  public void listenToSightings(Consumer<Member> listener) {
    sightings = listener;
  }

  @Override
  public void send(long node, Topic topic, byte[] message) {
    PeerFrame.Part part = new PeerFrame.Part(topic, message);
    if (node == self()) {
      toSelf.add(() -> deliver(node, part));
      return;
    }
    boolean bulky =
        topic == Topic.SNAPSHOT || (topic == Topic.CLUSTER && message.length > BULKY_CALL_BYTES);
    Network.Lane lane = bulky ? Network.Lane.BULK : Network.Lane.URGENT;
    Outbox outbox = (bulky ? bulk : urgent).computeIfAbsent(node, _ -> new Outbox(node, lane));
    if (outbox.bytes + part.size() > FULL_FRAME_BYTES) {
      transmit(outbox);
    }
    outbox.parts.add(part);
    outbox.bytes += part.size();
  }

  void sendAsGuest(String address, byte[] message) {
    if (address.equals(book.self().peer())) {
      toSelf.add(() -> guests.receive(book.self(), message));
    } else {
      List<PeerFrame.Part> parts = List.of(new PeerFrame.Part(Topic.CLUSTER, message));
      network.send(
          address,
          Network.Lane.URGENT,
          new PeerFrame(format.inUse(), cluster, self(), NOBODY, greeting(), parts).encode());
    }
  }

  /** Hands over what this node had sent itself before the call. */
  public void deliverToSelf() {
    for (int waiting = toSelf.size(); waiting > 0; waiting--) {
      toSelf.remove().run();
    }
  }

  public boolean hasMessagesForSelf() {
    return !toSelf.isEmpty();
  }

  /** Sends one frame to each peer on each lane that has something waiting. */
  public void flush() {
    flush(urgent);
    flush(bulk);
  }

  public void receive(byte[] bytes) {
    try {
      accept(PeerFrame.decode(bytes));
    } catch (MalformedException e) {
      drop(String.valueOf(e.getMessage()));
    }
  }

  private void accept(PeerFrame frame) {
    Member sender =
        frame.greeting().length == 0 ? null : RecordJson.read(frame.greeting(), Member.class);
    boolean ours = cluster != NO_CLUSTER && frame.cluster() == cluster;
    if (!ours && cluster != NO_CLUSTER && frame.cluster() != NO_CLUSTER) {
      drop("it comes from another cluster");
      return;
    }
    if (sender == null
        ? !format.canRead(frame.version())
        : !format.admits(sender, frame.version())) {
      return;
    }
    boolean fromAMember = ours && (sender == null || book.admits(sender));
    if (fromAMember) {
      // The frame may carry entries of that version, which this node may have to pass on.
      format.raiseTo(frame.version());
    }
    if (sender != null && !ours && frame.cluster() != NO_CLUSTER) {
      sightings.accept(sender);
    }
    if (fromAMember && frame.to() == self()) {
      book.heard(frame.from());
      for (PeerFrame.Part part : frame.parts()) {
        deliver(frame.from(), part);
      }
    } else if (sender != null && frame.to() == NOBODY) {
      frame.parts().forEach(part -> guests.receive(sender, part.message()));
    }
  }

  private byte[] greeting() {
    if (introduced.revision() != book.self().revision()) {
      introduced = book.self();
      greeting = RecordJson.write(introduced);
    }
    return greeting;
  }

  private void deliver(long from, PeerFrame.Part part) {
    Listener listener = listeners.get(part.topic());
    if (listener != null) {
      listener.receive(from, part.message());
    }
  }

  private void flush(Map<Long, Outbox> outboxes) {
    if (!outboxes.isEmpty()) {
      outboxes.values().forEach(this::transmit);
      outboxes.clear();
    }
  }

  private void transmit(Outbox outbox) {
    Member to = book.member(outbox.node);
    if (to != null && cluster != NO_CLUSTER && !outbox.parts.isEmpty()) {
      byte[] hello = book.takeGreetingTurn(to.id(), GREETING_MILLIS) ? greeting() : NO_GREETING;
      network.send(
          to.peer(),
          outbox.lane,
          new PeerFrame(format.inUse(), cluster, self(), to.id(), hello, outbox.parts).encode());
    }
    outbox.parts.clear();
    outbox.bytes = 0;
  }

  private void drop(String reason) {
    if (Long.bitCount(++dropped) == 1) {
      LOG.warn("Dropped a peer's frame ({} so far): {}", dropped, reason);
    }
  }
}
