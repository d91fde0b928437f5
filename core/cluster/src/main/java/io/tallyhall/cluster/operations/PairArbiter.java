package io.tallyhall.cluster.operations;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.HealthCheck;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.function.Consumer;

/**
 * Lets at most one of a pair go on alone, though each may have been told that the other is lost.
 *
 * <p>Neither can tell a dead peer from a cut, so a third party decides: the directory, or without
 * it the pair's learner, which both must ask. A directory that is itself a pair without a learner
 * has no third party, so only one of its voters, fixed in advance, may go on.
 */
public final class PairArbiter {
  private static final long TIMEOUT_MILLIS = 500;

  private final long self;
  private final ClusterFormat format;
  private final DirectoryClient directory;
  private final ReplicaHost host;

  public PairArbiter(long self, ClusterFormat format, DirectoryClient directory, ReplicaHost host) {
    this.self = self;
    this.format = format;
    this.directory = directory;
    this.host = host;
  }

  void goOnAlone(ReplicaView pair, Consumer<VouchOutcome> done) {
    long group = pair.group();
    Consumer<Boolean> goOnIf =
        decided -> {
          ReplicaView now = host.view(group);
          if (now == null || now.term() != pair.term()) {
            // An election meanwhile may have ended the claim.
            done.accept(VouchOutcome.PEER_ANSWERS);
          } else if (decided || host.keepsALearner(group)) {
            host.goOnAlone(group, done);
          } else {
            done.accept(
                group == Groups.DIRECTORY ? VouchOutcome.OTHERS_RIGHT : VouchOutcome.NO_ARBITER);
          }
        };
    if (group == Groups.DIRECTORY) {
      goOnIf.accept(HealthCheck.tieBreaker(pair.electors()) == self);
    } else if (format.inUse() < ClusterFormat.RELEASE_0_5) {
      goOnIf.accept(true);
    } else {
      directory.callUntilAnswered(
          DirectoryProtocol.CHANGE,
          new DirectoryProtocol.Proposal(
              new DirectoryCommand.GoOnAlone(group, self, pair.term(), pair.generation())),
          TIMEOUT_MILLIS,
          outcome -> {
            if (outcome != null && outcome.refusal() != null) {
              done.accept(VouchOutcome.OTHERS_RIGHT);
            } else {
              goOnIf.accept(outcome != null);
            }
          });
    }
  }
}
