package io.tallyhall.cluster.operator;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Method;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.ReplicaHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries an operator's word for a disk to its node. The word is tied to one run of that node, so a
 * copy that lingers in the network cannot vouch for whatever disk the node starts with next.
 */
final class Vouching {
  private record Run(long nonce) {}

  private record Word(Run run, boolean alone) {}

  private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);
  private static final Method<Word, Run> VOUCH = new Method<>("vouch", Word.class, Run.class);
  private static final Run UNKNOWN_RUN = new Run(0);
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final int AT_ONCE = 32;

  private final Wiring node;

  Vouching(Wiring node, ReplicaHost host) {
    this.node = node;
    Run run = new Run(node.environment().random().nextLong(1, Long.MAX_VALUE));
    node.calls()
        .serve(
            VOUCH,
            word -> {
              if (!word.run().equals(run)) {
                return run;
              }
              boolean accepted = host.vouch();
              if (accepted && word.alone()) {
                LOG.warn(
                    "An operator states that this node is the last voter of any pair without a leader");
                host.goOnAlone();
              }
              LOG.info(
                  "An operator vouched for this node's disk{}",
                  accepted ? "" : ", but it is damaged");
              return accepted ? run : UNKNOWN_RUN;
            });
  }

  /** Also tells the member that it is alone wherever it was one of two. */
  void vouchAlone(Member member, Consumer<Boolean> reached) {
    node.book().learn(List.of(member));
    ask(member, UNKNOWN_RUN, true, reached);
  }

  /** Gives the names of the members that did not answer, or know their disks to be damaged. */
  void vouch(List<Member> members, Consumer<List<String>> done) {
    vouch(members, new ArrayList<>(), done);
  }

  private void vouch(List<Member> rest, List<String> missed, Consumer<List<String>> done) {
    if (rest.isEmpty()) {
      done.accept(missed.stream().sorted().toList());
      return;
    }
    List<Member> batch = rest.subList(0, Math.min(AT_ONCE, rest.size()));
    Set<Member> waiting = new HashSet<>(batch);
    node.book().learn(batch);
    for (Member member : batch) {
      ask(
          member,
          UNKNOWN_RUN,
          false,
          reached -> {
            if (!reached) {
              missed.add(member.name());
            }
            if (waiting.remove(member) && waiting.isEmpty()) {
              vouch(rest.subList(batch.size(), rest.size()), missed, done);
            }
          });
    }
  }

  private void ask(Member member, Run named, boolean alone, Consumer<Boolean> reached) {
    node.calls()
        .call(
            member.id(),
            VOUCH,
            new Word(named, alone),
            TIMEOUT_MILLIS,
            run -> {
              if (run != null && named.equals(UNKNOWN_RUN)) {
                ask(member, run, alone, reached);
              } else {
                reached.accept(run != null && named.equals(run));
              }
            });
  }
}
