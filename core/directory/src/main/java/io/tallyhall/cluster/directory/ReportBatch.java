package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.MemberStatus;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.ReportReply;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangePage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reports that one relay passes on together, from format 6. */
public record ReportBatch(long relay, List<Report> reports) {
  public static final RpcMethod<ReportBatch, Replies> METHOD =
      new RpcMethod<>("directory.reports", ReportBatch.class, Replies.class);

  /** Nearly all of a reply is the same for every node, so that part is sent once. */
  public record Replies(ReportReply common, List<Member> relays, List<Particulars> each) {
    static Replies of(List<ReportReply> replies) {
      ReportReply common = replies.getLast();
      return new Replies(
          common,
          replies.stream()
              .map(ReportReply::relays)
              .filter(Objects::nonNull)
              .flatMap(List::stream)
              .distinct()
              .toList(),
          replies.stream().map(reply -> Particulars.of(reply, common)).toList());
    }

    /** The reply to the report at that place in the batch. */
    @Nullable ReportReply get(int at) {
      if (at >= each.size()) {
        return null;
      }
      Particulars own = each.get(at);
      List<Long> ownRelays = own.relays();
      return new ReportReply(
          own.status(),
          own.inherited(),
          common.overview().withGone(own.gone()),
          Objects.requireNonNullElse(own.page(), common.page()),
          common.ranges(),
          common.whole(),
          ownRelays == null ? null : named(ownRelays),
          common.settingsVersion(),
          common.reportIntervalMillis());
    }

    private List<Member> named(List<Long> ids) {
      return ids.stream().flatMap(id -> relays.stream().filter(it -> it.id() == id)).toList();
    }
  }

  /** One node's part of a {@link ReportReply}. {@code page} is null if it is the common one. */
  public record Particulars(
      MemberStatus status,
      int inherited,
      List<Long> gone,
      @Nullable RangePage page,
      @Nullable List<Long> relays) {
    private static Particulars of(ReportReply reply, ReportReply common) {
      List<Member> relays = reply.relays();
      return new Particulars(
          reply.status(),
          reply.inherited(),
          reply.overview().gone(),
          reply.page().equals(common.page()) ? null : reply.page(),
          relays == null ? null : relays.stream().map(Member::id).toList());
    }
  }
}
