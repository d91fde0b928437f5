package io.tallyhall.cluster.operations;

import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryCommand;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.WaitAdvice;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.raft.Arbiter.Claim;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Lets at most one of a pair go on alone, though each may have been told that the other is lost.
 *
 * <p>Neither can tell a dead peer from a cut, so a third party decides, and it must be the same for
 * both. Each needs the promise of every learner that it knows of. One that cannot be sure that the
 * other knows of such a learner needs the directory too. If the pair is the directory, only one of
 * its voters, fixed in advance, may then go on. An arbiter that cannot keep a claim lets nobody go
 * on.
 */
public final class PairArbiter {
  record Request(long group, long term, long committedTerm) {}

  record Answer(VouchOutcome outcome) {}

  private static final RpcMethod<Request, Answer> PROMISE =
      new RpcMethod<>("vouch.promise", Request.class, Answer.class);
  private static final long TIMEOUT_MILLIS = 500;

  private final long self;
  private final RpcEndpoint rpc;
  private final DirectoryClient directory;
  private final ReplicaHost host;

  public PairArbiter(long self, RpcEndpoint rpc, DirectoryClient directory, ReplicaHost host) {
    this.self = self;
    this.rpc = rpc;
    this.directory = directory;
    this.host = host;
  }

  void serve() {
    rpc.serve(
        PROMISE,
        (voter, request, reply) ->
            host.promiseAlone(
                request.group(),
                voter.id(),
                request.term(),
                request.committedTerm(),
                outcome -> reply.accept(new Answer(outcome))));
  }

  void goOnAlone(ReplicaView pair, Consumer<VouchOutcome> done) {
    List<Long> members =
        Stream.of(pair.voters(), pair.electors(), pair.learners()).flatMap(List::stream).toList();
    long listenMillis = rpc.stretch(members, 1, Raft.ALONE_LISTEN_MILLIS);
    host.goOnAlone(
        pair.group(), listenMillis, (claim, verdict) -> decide(pair, claim, verdict), done);
  }

  private void decide(ReplicaView pair, Claim claim, Consumer<VouchOutcome> verdict) {
    var request = new Request(pair.group(), claim.term(), claim.committedTerm());
    Runnable askLearners = () -> ask(claim.learners(), request, verdict);
    if (claim.sharesALearner()) {
      askLearners.run();
    } else if (pair.group() == Groups.DIRECTORY && WaitAdvice.tieBreaker(pair.electors()) != self) {
      verdict.accept(VouchOutcome.OTHERS_RIGHT);
    } else if (pair.group() == Groups.DIRECTORY) {
      askLearners.run();
    } else {
      directory.callUntilAnswered(
          DirectoryProtocol.CHANGE,
          new DirectoryProtocol.Proposal(
              new DirectoryCommand.GoOnAlone(pair.group(), self, claim.term(), pair.generation())),
          TIMEOUT_MILLIS,
          outcome -> {
            if (outcome == null) {
              verdict.accept(VouchOutcome.NO_ARBITER);
            } else if (outcome.refusal() != null) {
              verdict.accept(VouchOutcome.OTHERS_RIGHT);
            } else {
              askLearners.run();
            }
          });
    }
  }

  /** In turn, so that two claimants do not get a promise each. */
  private void ask(List<Long> learners, Request request, Consumer<VouchOutcome> verdict) {
    if (learners.isEmpty()) {
      verdict.accept(VouchOutcome.ACCEPTED);
      return;
    }
    rpc.call(
        learners.getFirst(),
        PROMISE,
        request,
        TIMEOUT_MILLIS,
        answer -> {
          VouchOutcome outcome = answer == null ? VouchOutcome.LEARNER_IN_DOUBT : answer.outcome();
          if (outcome == VouchOutcome.ACCEPTED) {
            ask(learners.subList(1, learners.size()), request, verdict);
          } else {
            verdict.accept(outcome);
          }
        });
  }
}
