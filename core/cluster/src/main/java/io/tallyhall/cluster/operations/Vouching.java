package io.tallyhall.cluster.operations;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.Stuck;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.operations.VouchService.Companions;
import io.tallyhall.cluster.operations.VouchService.Scope;
import io.tallyhall.cluster.operations.VouchService.Word;
import io.tallyhall.cluster.wiring.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Carries an operator's word to each node's {@link VouchService}. It first calls that node's
 * companions itself, so that none which still answers is taken for lost.
 */
final class Vouching {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** Going on alone takes about a second. */
  private static final long WORD_TIMEOUT_MILLIS = 3_000;

  private static final int AT_ONCE = 32;

  private final Wiring node;

  Vouching(Wiring node) {
    this.node = node;
  }

  void vouch(List<Member> members, Scope scope, Consumer<AdminReply> done) {
    VouchReport report = new VouchReport();
    vouch(members, scope, report, () -> done.accept(report.reply(members.size())));
  }

  private void vouch(List<Member> rest, Scope scope, VouchReport report, Runnable done) {
    if (rest.isEmpty()) {
      done.run();
      return;
    }
    List<Member> batch = rest.subList(0, Math.min(AT_ONCE, rest.size()));
    node.book().learn(batch);
    Steps.forAll(
        batch,
        (member, next) -> prepare(member, scope, report, next),
        () -> vouch(rest.subList(batch.size(), rest.size()), scope, report, done));
  }

  private void prepare(Member member, Scope scope, VouchReport report, Runnable done) {
    node.calls()
        .call(
            member.id(),
            VouchService.PREPARE,
            scope,
            TIMEOUT_MILLIS,
            peers -> {
              if (peers == null) {
                report.silent(member.name());
                done.run();
              } else {
                probe(peers, scope, word -> deliver(member, word, report, done));
              }
            });
  }

  private void probe(Companions peers, Scope scope, Consumer<Word> done) {
    List<Long> silent = new ArrayList<>();
    Set<Long> damaged = new TreeSet<>();
    node.book().learn(peers.members());
    Steps.forAll(
        peers.ids(),
        (id, next) ->
            node.calls()
                .call(
                    id,
                    NodeReporter.NUDGE,
                    RpcMethod.NOTHING,
                    TIMEOUT_MILLIS,
                    answer -> {
                      if (answer == null) {
                        silent.add(id);
                      } else {
                        answer.stuck().stream()
                            .filter(Stuck::damaged)
                            .forEach(stuck -> damaged.add(stuck.group()));
                      }
                      next.run();
                    }),
        () -> done.accept(new Word(peers.run(), scope, silent, List.copyOf(damaged))));
  }

  private void deliver(Member member, Word word, VouchReport report, Runnable done) {
    node.calls()
        .call(
            member.id(),
            VouchService.VOUCH,
            word,
            WORD_TIMEOUT_MILLIS,
            answer -> {
              if (answer == null) {
                report.inDoubt(member.name());
              } else {
                answer.results().forEach(result -> report.add(member.name(), result));
              }
              done.run();
            });
  }
}
