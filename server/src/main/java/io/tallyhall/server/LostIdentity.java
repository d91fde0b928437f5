package io.tallyhall.server;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.cluster.directory.SpareFolderCheck;
import io.tallyhall.cluster.membership.IdentityLostException;
import io.tallyhall.cluster.membership.LaneRoster;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.inmemory.HeapDisk;
import io.tallyhall.platform.inmemory.ManualWorkers;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.ConnectionRoom;
import io.tallyhall.server.net.PeerNetwork;
import io.tallyhall.server.net.Sockets;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes way for a new identity in a folder that has lost its own, if the cluster can do without the
 * data. Otherwise it changes nothing. It has the peer port until it knows.
 */
final class LostIdentity {
  private static final Logger log = LoggerFactory.getLogger(LostIdentity.class);

  /** Enough for the directory to elect a leader, and for that to count this node as down. */
  private static final long PATIENCE_SECONDS = 30;

  private static final long TICK_MILLIS = 100;
  private static final int MAX_CONNECTIONS = 256;
  private static final long MAX_BYTES = 16 << 20;

  private final Member self;
  private final List<String> seeds;
  private final Timers timers;
  private final Sockets sockets = Sockets.onThreads("rejoin", 1);
  private final EventLoop loop = sockets.loops().getFirst();
  private final PeerNetwork network;
  private final SpareFolderCheck check;

  private LostIdentity(
      Member self, List<String> seeds, Clock clock, @Nullable SslContext dialling) {
    this.self = self;
    this.seeds = seeds;
    timers = new Timers(clock);
    network = new PeerNetwork(loop, loop, self.peer(), dialling, _ -> {}, this::receive, _ -> {});
    check =
        new SpareFolderCheck(
            new Environment(
                clock,
                timers,
                new SplittableRandom(new SecureRandom().nextLong()),
                network,
                new HeapDisk(),
                new ManualWorkers()),
            self);
  }

  /** Blocks. Throws {@code loss} unless the folder now counts as empty. */
  static void setDataAside(
      IdentityLostException loss,
      ServerSettings settings,
      Clock clock,
      FolderDisk disk,
      InetSocketAddress peerPort,
      @Nullable Credentials credentials)
      throws IOException {
    Member self = settings.node().profile();
    List<String> seeds =
        settings.node().seeds().stream().filter(seed -> !seed.equals(self.peer())).toList();
    // With those settings, an emptied folder could found a cluster by itself.
    if (seeds.isEmpty() && (settings.node().seeds().isEmpty() || settings.node().founders() == 1)) {
      throw loss;
    }
    log.warn(
        "node-1 and node-2 are damaged or missing. Asking {}, and any member that calls, whether every range decides without this node",
        seeds);
    var asker =
        new LostIdentity(self, seeds, clock, credentials == null ? null : credentials.toNodes());
    if (!asker.isSpare(peerPort, credentials == null ? null : credentials.forPeers(), clock)) {
      throw new IOException(
          "no member has said in %d s that every range decides without this folder: %s"
              .formatted(PATIENCE_SECONDS, loss.getMessage()));
    }
    String name = "set-aside-" + clock.wallMillis();
    // The first lane's go first. After a crash, the others then still count as lost.
    for (int lane = 0; lane < disk.lanes().count(); lane++) {
      FolderDisk folder = disk.ofLane(lane);
      log.warn(
          "Joining as a new node. Its former files are kept in {}",
          folder.setAside(LaneRoster.dataFiles(folder), name));
    }
  }

  private boolean isSpare(InetSocketAddress port, @Nullable SslContext tls, Clock clock)
      throws IOException {
    var memory = new CallerMemory(MAX_BYTES, clock::nanos);
    var room = ConnectionRoom.ofThisProcess(MAX_BYTES, clock::nanos);
    var spare = new CompletableFuture<Boolean>();
    try {
      sockets.listen(
          port, room.newPort(MAX_CONNECTIONS, tls), channel -> network.serve(channel, tls, memory));
      loop.execute(() -> check.ask(seeds, self.name(), () -> spare.complete(true)));
      var _ = loop.scheduleWithFixedDelay(timers::runDue, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
      return spare.completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    } finally {
      sockets.stopListening();
      sockets.close();
    }
  }

  private void receive(byte[] frame) {
    check.receive(frame);
  }
}
