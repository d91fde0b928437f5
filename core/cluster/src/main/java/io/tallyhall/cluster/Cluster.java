package io.tallyhall.cluster;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.clock.JumpLimit;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.membership.JoinService;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Environment;
import io.tallyhall.replication.PastRuns;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaListener;
import io.tallyhall.replication.ReplicaView;
import java.io.IOException;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the cluster. It is opened before the replica host, which needs its {@link
 * #wiring}, and then started with it. Decision thread only.
 */
public final class Cluster implements ReplicaListener {
  private final ClusterSettings settings;
  private final NodeFile file;
  private final Wiring node;
  private final JoinService joinService;
  private @Nullable MemberServices membership;

  /** Blocks to read or make the node's identity. */
  public Cluster(ClusterSettings settings, Environment environment) throws IOException {
    this.settings = settings;
    this.file = NodeFile.open(environment, settings.profile());
    this.node = Wiring.connect(environment, file.content().self(), file.content().settings());
    this.joinService =
        new JoinService(environment, settings.bootstrap(), node.links(), node.calls(), file);
  }

  public Wiring wiring() {
    return node;
  }

  public PastRuns pastRuns() {
    return file.content().pastRuns();
  }

  /** Founds, joins or resumes. The host must report to this listener. */
  public void start(ReplicaHost host, LocalRanges ranges) {
    node.clock().limitJumps(new JumpLimit(settings.maxClockJumpMs(), ranges::latestStampMs));
    joinService.start(
        admission -> {
          membership = new MemberServices(node, host, ranges, file, settings, admission);
          membership.start();
        },
        () -> membership == null ? null : membership.welcome());
  }

  @Override
  public void changed(ReplicaView replica) {
    node.replicas().changed(replica);
    node.routes().observe(replica);
    if (membership != null) {
      membership.changed(replica);
    }
  }

  @Override
  public void dropped(ReplicaView last) {
    node.replicas().dropped(last.group());
    node.routes().observe(last);
    if (membership != null) {
      membership.dropped(last.group());
    }
  }

  /**
   * Does all that is due, and returns the {@link Clock#nanos} by which it must run again.
   *
   * @param flushRanges proposes what the ranges have gathered, this turn's letters included
   */
  public long turn(ReplicaHost host, Runnable flushRanges) {
    Environment environment = node.environment();
    environment.timers().runDue();
    node.links().deliverToSelf();
    node.messenger().flush();
    flushRanges.run();
    host.flush();
    node.messenger().flush();
    node.links().flush();
    boolean more = host.hasWork() || node.messenger().hasWork() || node.links().hasMailForSelf();
    return more ? environment.clock().nanos() : environment.timers().nextDueNanos();
  }

  /** The connection to that peer address was reset or refused. */
  public void connectionLost(ReplicaHost host, String peerAddress) {
    for (long peer : node.book().idsAt(peerAddress)) {
      node.book().suspect(peer);
      host.peerLost(peer);
    }
  }

  public void admin(AdminRequest request, Consumer<AdminReply> reply) {
    if (membership == null) {
      reply.accept(new AdminReply.Failed(Status.BUSY, "this node has not joined a cluster yet"));
    } else {
      membership.admin(request, reply);
    }
  }

  /** Gives the settings as soon as they are known, and after every change. */
  public void watchSettings(Consumer<SortedMap<String, String>> listener) {
    if (membership != null && membership.knowsSettings()) {
      node.settings().watch(changed -> listener.accept(changed.values()));
      listener.accept(node.settings().current().values());
    } else {
      node.after(20, () -> watchSettings(listener));
    }
  }

  public boolean isReady() {
    return membership != null && membership.isReady();
  }

  public Load load() {
    return membership == null ? Load.NONE : membership.load();
  }

  public void handOver(Runnable done) {
    if (membership == null) {
      done.run();
    } else {
      membership.handOver(done);
    }
  }
}
