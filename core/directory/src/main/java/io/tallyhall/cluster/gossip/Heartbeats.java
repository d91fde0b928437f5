package io.tallyhall.cluster.gossip;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallyhall.cluster.clock.ClockReport;
import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Clock;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.replication.local.NodeRoom;
import io.tallyhall.replication.local.StateMemory;
import io.tallyhall.storage.Shortage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call and reply with each peer once a second, carrying time of day, load, memory, room and the
 * settings' version. This is all that the clock and leader balancing need, directory or not.
 */
public final class Heartbeats {
  /** {@code led} lists the sender's active ranges that the receiver has a replica of. */
  private record Heartbeat(
      ClockReport clocks,
      long latestStampMillis,
      Load load,
      StateMemory.Use memory,
      Map<Long, Long> largestSlices,
      @Nullable Shortage shortage,
      boolean rations,
      List<RangeLoad> led,
      long settingsVersion,
      boolean needsHelpToLeave,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean yourPortIsClosed) {}

  private static final RpcMethod<Heartbeat, Heartbeat> HEARTBEAT =
      new RpcMethod<>("heartbeat", Heartbeat.class, Heartbeat.class);
  private static final long TIMEOUT_MILLIS = 900;

  private final Clock clock;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final MajorityClock agreedClock;
  private final LocalReplicas replicas;
  private final DirectoryClient directory;
  private final SharedSettingsCache sharedSettings;
  private final NodeLoadMeter meter;
  private final StateMemory memory;
  private final NodeRoom room;
  private final PeerLoads peerLoads;
  private final ClockWitnesses witnesses;
  private final DeadLinks deadLinks;
  private final ClosedPorts closedPorts;
  private final Map<Long, Long> askedMillis = new HashMap<>();
  private @Nullable Shortage toldShortage;

  public Heartbeats(
      Clock clock,
      AddressBook book,
      RpcEndpoint rpc,
      MajorityClock agreedClock,
      LocalReplicas replicas,
      RouteCache routes,
      DirectoryClient directory,
      SharedSettingsCache sharedSettings,
      NodeLoadMeter meter,
      ReplicaHost host,
      PeerLoads peerLoads,
      BiPredicate<String, String> isPortClosed) {
    this.clock = clock;
    this.book = book;
    this.rpc = rpc;
    this.agreedClock = agreedClock;
    this.replicas = replicas;
    this.directory = directory;
    this.sharedSettings = sharedSettings;
    this.meter = meter;
    this.memory = host.memory();
    this.room = host.room();
    this.peerLoads = peerLoads;
    witnesses = new ClockWitnesses(book, replicas, routes, peerLoads, host);
    deadLinks = new DeadLinks(clock, book);
    closedPorts = new ClosedPorts(clock, book, isPortClosed);
    rpc.serve(
        HEARTBEAT,
        (caller, heartbeat, reply) -> {
          hear(caller.id(), heartbeat);
          reply.accept(heartbeatFor(caller.id()));
        });
  }

  /** Until a leader has heard of a shortage, it takes keys that this node must then store. */
  public void tellOfRoom() {
    Shortage shortage = room.shortage();
    if (!Objects.equals(shortage, toldShortage)) {
      toldShortage = shortage;
      sendAll();
    }
  }

  /** The names of the peers that have long answered none. */
  List<String> unreached() {
    return deadLinks.names();
  }

  /** The names of the running peers whose binary ports this node cannot reach. */
  List<String> closedPorts() {
    return closedPorts.names();
  }

  public void sendAll() {
    send(_ -> true);
  }

  /**
   * Between the regular rounds. It leaves out a peer that has been silent since it was last asked,
   * since a starved one would have to read them all before it could answer.
   */
  public void askForTheTime() {
    long now = clock.monotonicMillis();
    send(
        peer -> {
          Long asked = askedMillis.get(peer);
          return asked == null || book.silenceMillis(peer) <= now - asked;
        });
  }

  private void send(LongPredicate isAsked) {
    meter.setPortClosed(closedPorts.isClosedHere());
    ClockWitnesses.Choice chosen = witnesses.choose();
    tally(chosen);
    if (replicas.peers().size() < 2
        && peerLoads.overview().members() == 0
        && !directory.relays().isEmpty()) {
      // The directory's first reply will name witnesses. Every joiner asking the directory would
      // swamp it.
      return;
    }
    deadLinks.asked(chosen.voters());
    long asked = clock.monotonicMillis();
    List<Long> all = Stream.concat(chosen.voters().stream(), chosen.borrowed().stream()).toList();
    askedMillis.keySet().retainAll(Set.copyOf(all));
    all.stream().filter(isAsked::test).forEach(witness -> ask(witness, asked));
  }

  private void ask(long witness, long asked) {
    askedMillis.put(witness, asked);
    rpc.poll(
        witness,
        HEARTBEAT,
        heartbeatFor(witness),
        TIMEOUT_MILLIS,
        heartbeat -> {
          deadLinks.answered(witness);
          hear(witness, heartbeat);
          if (agreedClock.vote(book.nodeAddressOf(witness), heartbeat.clocks(), asked)) {
            tally(witnesses.choose());
          }
        });
  }

  private void tally(ClockWitnesses.Choice chosen) {
    Set<Long> counted = new TreeSet<>(chosen.voters());
    chosen.borrowed().stream()
        .filter(spare -> agreedClock.hasVoteOf(book.nodeAddressOf(spare)))
        .forEach(counted::add);
    agreedClock.hearOfMembers(peerLoads.overview().members());
    agreedClock.tally(witnesses.electorate(counted), counted.size() < 2 && isAnOnlyVoter());
  }

  private boolean isAnOnlyVoter() {
    List<Long> self = List.of(book.selfId());
    return replicas.anyHasOneVoter()
        && replicas.all().stream().anyMatch(view -> view.voters().equals(self));
  }

  private Heartbeat heartbeatFor(long receiver) {
    List<RangeLoad> shared =
        meter
            .activeLed()
            .filter(range -> range.nodes().contains(receiver))
            .map(range -> meter.loadOf(range, false))
            .toList();
    return new Heartbeat(
        agreedClock.reportTo(book.nodeAddressOf(receiver)),
        agreedClock.latestStampMillis(),
        meter.expected(),
        memory.use(),
        memory.largestSlices(),
        room.shortage(),
        room.rations(),
        shared,
        sharedSettings.offered().version(),
        meter.isDraining() && room.reportedShortage() != null,
        closedPorts.isClosedAt(receiver));
  }

  private void hear(long from, Heartbeat heartbeat) {
    peerLoads.hear(from, heartbeat.load());
    peerLoads.hearOfLeaving(from, heartbeat.needsHelpToLeave());
    memory.hear(from, heartbeat.memory(), heartbeat.largestSlices());
    room.hear(from, heartbeat.shortage(), heartbeat.rations());
    meter.hear(heartbeat.led());
    closedPorts.hear(from, heartbeat.yourPortIsClosed());
    agreedClock.hearStamp(heartbeat.latestStampMillis());
    agreedClock.hear(book.nodeAddressOf(from), heartbeat.clocks());
    sharedSettings.hear(heartbeat.settingsVersion(), from);
  }
}
