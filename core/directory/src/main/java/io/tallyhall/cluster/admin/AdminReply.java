package io.tallyhall.cluster.admin;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.replication.Groups;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link AdminRequest}. In snake case, each record is its own JSON body. */
public sealed interface AdminReply {
  /**
   * The call did not succeed: {@code INVALID}, {@code FORBIDDEN}, {@code NOT_FOUND}, {@code
   * CONFLICT}, or {@code UNKNOWN} if it ran out of time and may yet take effect.
   */
  record Failed(Status status, String message) implements AdminReply {}

  record Done(String message) implements AdminReply {}

  /** Every replica that a vouch changed, and every one that refused it. */
  record Vouched(String message, List<ReplicaNote> changed, List<ReplicaNote> refused)
      implements AdminReply {}

  /**
   * In key order; {@code stale} if the directory could not confirm them, and {@code partial} if
   * some are missing.
   */
  record Ranges(List<RangeInfo> ranges, boolean stale, boolean partial) implements AdminReply {
    public Ranges(List<RangeInfo> ranges) {
      this(ranges, false, false);
    }
  }

  /** In order of name; {@code directoryLeader} is null while none is known. */
  record Nodes(List<NodeInfo> nodes, @Nullable String directoryLeader) implements AdminReply {}

  /**
   * The cluster at a glance.
   *
   * @param state {@code healthy}, {@code degraded}, {@code restoring}, {@code partly_unavailable}
   *     or {@code unavailable}
   * @param stale the directory has no leader, or a new one, so the nodes themselves were asked
   * @param partial not all of them could be asked, so more may be wrong than is counted
   * @param underReplicated how many of the {@code ranges} have fewer live replicas than they
   *     should, or would stop with one zone or host
   * @param moving ranges that are being copied to a node, and the directory if it is
   * @param merging cold ranges that are being merged into their neighbours
   * @param unavailableRanges how many of the {@code ranges} cannot decide
   * @param unavailable the first hundred of them, and the directory (range 0)
   * @param recovering up to a hundred ranges that decide, but have a replica waiting for a dead
   *     node
   * @param slow up to a hundred nodes that are much slower than their peers
   * @param full up to a hundred nodes that have no room for new keys
   * @param expired up to a hundred nodes whose certificates do not hold
   * @param risks up to a hundred sentences on why else a node or zone may not go
   */
  record Health(
      String state,
      boolean stale,
      boolean partial,
      int nodes,
      int nodesUp,
      int ranges,
      int underReplicated,
      boolean directoryUnderReplicated,
      int moving,
      int merging,
      int unavailableRanges,
      @Nullable String directoryLeader,
      List<Wait> unavailable,
      List<Wait> recovering,
      List<SlowNode> slow,
      List<FullNode> full,
      List<String> expired,
      List<String> risks)
      implements AdminReply {
    public Health(
        int nodes,
        int nodesUp,
        int ranges,
        int underReplicated,
        boolean directoryUnderReplicated,
        int moving,
        int merging,
        int unavailableRanges,
        @Nullable String directoryLeader,
        List<Wait> unavailable,
        List<Wait> recovering,
        List<SlowNode> slow,
        List<String> expired,
        List<String> risks) {
      this(
          stateOf(
              unavailableRanges == ranges,
              !unavailable.isEmpty(),
              nodesUp < nodes
                  || underReplicated > 0
                  || directoryUnderReplicated
                  || !slow.isEmpty()
                  || !expired.isEmpty()
                  || !risks.isEmpty()),
          directoryLeader == null,
          false,
          nodes,
          nodesUp,
          ranges,
          underReplicated,
          directoryUnderReplicated,
          moving,
          merging,
          unavailableRanges,
          directoryLeader,
          unavailable,
          recovering,
          slow,
          List.of(),
          expired,
          risks);
    }

    /** With these nodes, and all the ranges that now wait. */
    public Health withoutRoom(List<FullNode> full, int unavailableRanges, List<Wait> unavailable) {
      boolean degraded = !full.isEmpty() || state.equals("degraded");
      String newState = stateOf(unavailableRanges == ranges, !unavailable.isEmpty(), degraded);
      return with(newState, stale, partial, unavailableRanges, unavailable, full, risks);
    }

    /** While a restore is unfinished. A range that waits is the graver news, and stays. */
    public Health restoring() {
      if (unavailable.isEmpty()) {
        return with("restoring", stale, partial, unavailable);
      }
      String risk = RestoreMark.UNFINISHED + "; once no range waits, run it again if it has ended";
      return with(
          state,
          stale,
          partial,
          unavailableRanges,
          unavailable,
          full,
          Stream.concat(risks.stream(), Stream.of(risk)).toList());
    }

    /** Founders and ranges are counted only once they report, so any number may be missing. */
    public Health founding() {
      String text =
          "the end of the founding, since some ranges have yet to report: start every founder";
      boolean directoryWaits = unavailable.stream().anyMatch(it -> it.range() == Groups.DIRECTORY);
      Health waiting =
          directoryWaits ? this : withDirectory(new Wait(Groups.DIRECTORY, text, List.of(), null));
      return with(waiting.state(), stale, true, waiting.unavailable());
    }

    /** Part of a cluster cannot show that all of it is healthy. */
    public Health unconfirmed(boolean partial) {
      boolean isUnproven = partial && state.equals("healthy");
      return with(isUnproven ? "degraded" : state, true, partial, unavailable);
    }

    /** With a wait of the directory, which is not counted among the ranges. */
    public Health withDirectory(Wait wait) {
      List<Wait> waits = Stream.concat(Stream.of(wait), unavailable.stream()).toList();
      return with(stateOf(unavailableRanges == ranges, true, true), stale, partial, waits);
    }

    public Health withEachUnavailable(UnaryOperator<Wait> change) {
      return with(state, stale, partial, unavailable.stream().map(change).toList());
    }

    private Health with(String state, boolean stale, boolean partial, List<Wait> unavailable) {
      return with(state, stale, partial, unavailableRanges, unavailable, full, risks);
    }

    private Health with(
        String state,
        boolean stale,
        boolean partial,
        int unavailableRanges,
        List<Wait> unavailable,
        List<FullNode> full,
        List<String> risks) {
      return new Health(
          state,
          stale,
          partial,
          nodes,
          nodesUp,
          ranges,
          underReplicated,
          directoryUnderReplicated,
          moving,
          merging,
          unavailableRanges,
          directoryLeader,
          unavailable,
          recovering,
          slow,
          full,
          expired,
          risks);
    }

    private static String stateOf(boolean allWait, boolean someWait, boolean degraded) {
      if (someWait) {
        return allWait ? "unavailable" : "partly_unavailable";
      }
      return degraded ? "degraded" : "healthy";
    }
  }

  /**
   * One range.
   *
   * @param first its first position, as 48 hexadecimal digits
   * @param learners nodes that are receiving a copy
   * @param servers how many an operator wants its workspace led by at least; 0 if none has said
   */
  record RangeInfo(
      long id,
      @Nullable String leader,
      List<String> replicas,
      List<String> learners,
      String first,
      String last,
      long generation,
      double requestsPerS,
      long bytes,
      boolean pinned,
      boolean kept,
      int servers) {
    public RangeInfo ledBy(@Nullable String leader, double requestsPerS, long bytes) {
      return new RangeInfo(
          id,
          leader,
          replicas,
          learners,
          first,
          last,
          generation,
          requestsPerS,
          bytes,
          pinned,
          kept,
          servers);
    }
  }

  /**
   * One node; addresses are {@code host:port}.
   *
   * @param state {@code up}, {@code down}, {@code draining} or {@code drained}
   * @param requestsPerS of the ranges that it leads
   * @param appliedPerS of all the ranges that it has a replica of
   */
  record NodeInfo(
      String name,
      String state,
      String http,
      String binary,
      String peer,
      String zone,
      String host,
      int replicas,
      int leaders,
      double requestsPerS,
      double appliedPerS) {}

  /**
   * Why a range cannot decide: {@code waitsFor} is a sentence, about the named {@code nodes}.
   *
   * @param vouch what ends the wait if they cannot be brought back; null if no vouch would
   */
  record Wait(long range, String waitsFor, List<String> nodes, @Nullable Advice vouch) {}

  /** {@code cause} is {@code network}, {@code cpu} or {@code disk}. */
  record SlowNode(String node, String cause) {}

  /** {@code lacks} is {@code disk} or {@code index_memory}. */
  record FullNode(String node, String lacks) {}

  /** The node to vouch for. */
  record Advice(String node, boolean alone) {}

  /** What a vouch did to one replica, or why it did nothing. */
  record ReplicaNote(String node, long range, String detail) {}
}
