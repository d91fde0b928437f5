package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node has reason to think its copy of the settings current. A copy from its disk is
 * no reason. These are: it leads the directory; a peer that trusts its own copy has nothing newer;
 * or, for when the directory is down, it has long been among nodes that decide and heard of nothing
 * newer. Only the directory's leader can confirm that a copy lacks no token.
 */
public final class SettingsTrust {
  /** Time enough for the directory to elect a leader, and for its version to get here. */
  private static final long WITHOUT_DIRECTORY_MILLIS = 5_000;

  /** After a pause this long, what the node believes about leaders is out of date for as long. */
  private static final long PAUSE_MILLIS = 3_000;

  private static final long TICK_MILLIS = 250;
  private static final long ASK_AFTER_MILLIS = 400;
  private static final long TIMEOUT_MILLIS = 3_000;

  /** A peer's version, and the age of its reason to trust that; null if it has none. */
  private record Opinion(long version, @Nullable Long ageMillis) {}

  private static final RpcMethod<RpcMethod.Nothing, Opinion> OPINION =
      new RpcMethod<>("settings.opinion", RpcMethod.Nothing.class, Opinion.class);

  /** A peer's word, which counts once the copy has reached its version. */
  private record Word(long version, long askedMillis) {}

  private final Timers timers;
  private final RpcEndpoint rpc;
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final DirectoryClient directory;
  private final SharedSettingsCache settings;
  private final AtomicBoolean confirmationWanted = new AtomicBoolean();
  private int asks;
  private Consumer<KnownSettings> listener = _ -> {};
  private @Nullable Word awaited;
  private long trustedAtMillis = KnownSettings.NEVER;
  private long confirmedAtMillis = KnownSettings.NEVER;
  private long secondedAtMillis = KnownSettings.NEVER;
  private long wokeMillis = KnownSettings.NEVER;
  private long doubtedMillis;
  private long tickedMillis;

  public SettingsTrust(
      Timers timers,
      RpcEndpoint rpc,
      AddressBook book,
      LocalReplicas replicas,
      DirectoryClient directory,
      SharedSettingsCache settings) {
    this.timers = timers;
    this.rpc = rpc;
    this.book = book;
    this.replicas = replicas;
    this.directory = directory;
    this.settings = settings;
    rpc.serve(OPINION, _ -> new Opinion(settings.offered().version(), ageOfTrust()));
  }

  /** Call once. The listener runs at once, and then several times a second. */
  public void watch(Consumer<KnownSettings> listener) {
    this.listener = listener;
    doubtedMillis = timers.nowMillis();
    tickedMillis = doubtedMillis;
    settings.watch(_ -> publish());
    timers.every(TICK_MILLIS, this::tick);
    tick();
  }

  /** Fresh only beside a leader, or nodes that are cut off together would renew each other's. */
  private @Nullable Long ageOfTrust() {
    long now = timers.nowMillis();
    if (!known().isTrusted(now) || settings.isWithheld()) {
      return null;
    }
    return seesALeader() ? 0 : now - trustedAtMillis;
  }

  /** Asks the peers in turn. Only a reply counts, as of when it was asked for. */
  private void ask(long now) {
    List<Long> peers = replicas.peers().stream().filter(book::isReachable).toList();
    long peer =
        peers.isEmpty() ? directory.firstHop() : peers.get(Math.floorMod(asks++, peers.size()));
    if (peer == Peers.NOBODY || peer == book.selfId()) {
      return;
    }
    rpc.call(
        peer,
        OPINION,
        RpcMethod.NOTHING,
        TIMEOUT_MILLIS,
        opinion -> {
          if (opinion != null) {
            settings.hear(opinion.version(), peer);
            Long age = opinion.ageMillis();
            hear(opinion.version(), age != null, age == null ? now : now - age);
          }
        });
  }

  private void askDirectory(long now) {
    directory.call(
        CurrentVersion.METHOD,
        RpcMethod.NOTHING,
        version -> {
          if (version != null) {
            settings.hear(version.number(), directory.firstHop());
            if (version.number() <= settings.current().version()) {
              confirm(now);
              publish();
            }
          }
        });
  }

  private void hear(long version, boolean confirms, long askedMillis) {
    if (version > settings.current().version()) {
      doubtedMillis = timers.nowMillis();
      // Keeping the oldest lets a copy that is always a few changes behind be confirmed too.
      if (confirms && (awaited == null || askedMillis - awaited.askedMillis() > PAUSE_MILLIS)) {
        awaited = new Word(version, askedMillis);
      }
    } else if (confirms && askedMillis > secondedAtMillis) {
      second(askedMillis);
      publish();
    }
  }

  private void tick() {
    long now = timers.nowMillis();
    if (now - tickedMillis > PAUSE_MILLIS) {
      wokeMillis = now;
    }
    tickedMillis = now;
    if (wokeMillis == now || !seesALeader() || !settings.isUpToDate()) {
      doubtedMillis = now;
    }
    if (leadsDirectory()) {
      second(now);
    } else if (now - doubtedMillis >= WITHOUT_DIRECTORY_MILLIS) {
      trustedAtMillis = now;
    }
    if (now - secondedAtMillis > ASK_AFTER_MILLIS) {
      ask(now);
    }
    if (confirmationWanted.getAndSet(false)) {
      askDirectory(now);
    }
    publish();
  }

  private void confirm(long atMillis) {
    confirmedAtMillis = Math.max(confirmedAtMillis, atMillis);
    second(atMillis);
  }

  private void second(long atMillis) {
    secondedAtMillis = Math.max(secondedAtMillis, atMillis);
    trustedAtMillis = Math.max(trustedAtMillis, atMillis);
  }

  private boolean leadsDirectory() {
    ReplicaView own = replicas.view(Groups.DIRECTORY);
    boolean paused = timers.nowMillis() - wokeMillis <= PAUSE_MILLIS;
    return own != null && own.serving() && (own.voters().size() == 1 || !paused);
  }

  private void publish() {
    if (awaited != null && awaited.version() <= settings.current().version()) {
      second(awaited.askedMillis());
      awaited = null;
    }
    listener.accept(known());
  }

  private KnownSettings known() {
    return new KnownSettings(
        settings.current().values(),
        trustedAtMillis,
        confirmedAtMillis,
        () -> confirmationWanted.set(true));
  }

  private boolean seesALeader() {
    ReplicaView own = replicas.view(Groups.DIRECTORY);
    return replicas.anyRangeHasALeader() || (own != null && own.leader() != Peers.NOBODY);
  }
}
