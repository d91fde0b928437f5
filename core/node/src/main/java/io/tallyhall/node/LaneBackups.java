package io.tallyhall.node;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Status;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupReply.ReplicaInfo;
import io.tallyhall.node.backup.BackupRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers a {@link BackupRequest} for a whole node, from its lanes. */
record LaneBackups(int lanes, Caller caller) {
  /** Hands a request to one lane. */
  interface Caller {
    void ask(int lane, BackupRequest request, Consumer<BackupReply> reply);
  }

  /** Of two lanes with a replica of one range, the one that a salvage would want. */
  private static final Comparator<ReplicaInfo> BY_PROGRESS =
      Comparator.comparingLong(ReplicaInfo::lastTerm)
          .thenComparingLong(ReplicaInfo::lastIndex)
          .thenComparing(ReplicaInfo::leads);

  void handle(BackupRequest request, Consumer<BackupReply> reply) {
    if (lanes == 1) {
      caller.ask(0, request, reply);
      return;
    }
    switch (request) {
      case BackupRequest.Inventory _ -> askAll(request, all -> reply.accept(inventory(all)));
      case BackupRequest.Layout _ -> askAll(request, all -> reply.accept(layout(all)));
      case BackupRequest.Close _ -> askAll(request, all -> reply.accept(all.getFirst()));
      case BackupRequest.Open open ->
          askAll(new BackupRequest.Close(open.export()), _ -> open(open, reply));
      default -> askInTurn(0, request, reply);
    }
  }

  private void open(BackupRequest.Open open, Consumer<BackupReply> reply) {
    askAll(
        new BackupRequest.Inventory(),
        all -> {
          ReplicaInfo best = bestReplicas(all).get(open.range());
          int holder =
              IntStream.range(0, lanes)
                  .filter(
                      lane ->
                          all.get(lane) instanceof BackupReply.Inventory own
                              && best != null
                              && own.replicas().contains(best))
                  .findFirst()
                  .orElse(0);
          caller.ask(holder, open, reply);
        });
  }

  /** Until one has the range or the export. */
  private void askInTurn(int lane, BackupRequest request, Consumer<BackupReply> reply) {
    caller.ask(
        lane,
        request,
        answer -> {
          if (lane + 1 < lanes
              && answer instanceof BackupReply.Failed(Status status, _)
              && (status == Status.MOVING || status == Status.NOT_FOUND)) {
            askInTurn(lane + 1, request, reply);
          } else {
            reply.accept(answer);
          }
        });
  }

  private void askAll(BackupRequest request, Consumer<List<BackupReply>> done) {
    Gathering.of(lanes, (lane, answer) -> caller.ask(lane, request, answer), done);
  }

  private static BackupReply inventory(List<BackupReply> all) {
    if (!(all.getFirst() instanceof BackupReply.Inventory first)) {
      return all.getFirst();
    }
    BackupReply.Self self = requireNonNull(first.self());
    List<String> rivals =
        only(BackupReply.Inventory.class, all)
            .flatMap(each -> requireNonNull(each.self()).rivals().stream())
            .distinct()
            .toList();
    return new BackupReply.Inventory(
        first.cluster(),
        first.timeMs(),
        first.retentionMs(),
        first.settingsVersion(),
        first.settings(),
        List.copyOf(bestReplicas(all).values()),
        new BackupReply.Self(
            self.name(), self.http(), self.zoneRules(), rivals, self.foundedForRestore()));
  }

  private static Map<Long, ReplicaInfo> bestReplicas(List<BackupReply> inventories) {
    Map<Long, ReplicaInfo> best = new TreeMap<>();
    only(BackupReply.Inventory.class, inventories)
        .flatMap(each -> each.replicas().stream())
        .forEach(
            replica -> best.merge(replica.range(), replica, BinaryOperator.maxBy(BY_PROGRESS)));
    return best;
  }

  private static BackupReply layout(List<BackupReply> all) {
    return all.getFirst() instanceof BackupReply.Layout first
        ? new BackupReply.Layout(
            first.zone(),
            first.host(),
            first.takesReplicas(),
            only(BackupReply.Layout.class, all).anyMatch(BackupReply.Layout::starting),
            only(BackupReply.Layout.class, all).flatMap(each -> each.led().stream()).toList())
        : all.getFirst();
  }

  private static <T> Stream<T> only(Class<T> kind, List<BackupReply> replies) {
    return replies.stream().filter(kind::isInstance).map(kind::cast);
  }
}
