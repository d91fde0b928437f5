package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.platform.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a relay's reports on in batches, one at a time. So a directory that falls behind is sent
 * fewer calls, and never two reports of one node at once.
 */
final class ReportRelay {
  private static final long GATHER_MILLIS = 300;

  private record Waiting(Report report, Consumer<@Nullable ReportReply> reply) {}

  private final Timers timers;
  private final long self;
  private final RpcEndpoint rpc;
  private final DirectoryClient directory;
  private final Map<Long, Waiting> byNode = new LinkedHashMap<>();
  private PeerLoads.@Nullable Overview overview;
  private boolean isUnderWay;

  ReportRelay(Timers timers, long self, RpcEndpoint rpc, DirectoryClient directory) {
    this.timers = timers;
    this.self = self;
    this.rpc = rpc;
    this.directory = directory;
    rpc.serve(DirectoryProtocol.LATEST_OVERVIEW, (_, _, reply) -> reply.accept(overview));
  }

  void pass(Report report, int hops, Consumer<@Nullable ReportReply> reply) {
    if (hops > 0 || !directory.mayBeTakenForARelay() || !rpc.allReadFormat6()) {
      directory.passOn(DirectoryProtocol.REPORT, report, hops, reply);
    } else if (byNode.size() >= DirectoryProtocol.PAGE) {
      reply.accept(null);
    } else {
      byNode.put(report.member().id(), new Waiting(report, reply));
      sendSoon();
    }
  }

  private void sendSoon() {
    if (!isUnderWay && !byNode.isEmpty()) {
      isUnderWay = true;
      timers.after(GATHER_MILLIS, this::send);
    }
  }

  private void send() {
    List<Waiting> sent = List.copyOf(byNode.values());
    byNode.clear();
    directory.passOn(
        ReportBatch.METHOD,
        new ReportBatch(self, sent.stream().map(Waiting::report).toList()),
        0,
        replies -> {
          isUnderWay = false;
          overview = replies == null ? null : replies.common().overview();
          for (int at = 0; at < sent.size(); at++) {
            sent.get(at).reply().accept(replies == null ? null : replies.get(at));
          }
          sendSoon();
        });
  }
}
