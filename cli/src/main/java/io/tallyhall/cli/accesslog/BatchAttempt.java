package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.node.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends the lines of one batch once, and keeps those that stay undecided. */
final class BatchAttempt {
  private static final Set<String> DONE = Set.of("committed", "refunded", "released");
  private static final Set<String> CHARGED = Set.of("mismatch", "conflict");
  private static final Set<String> NOTHING_DONE_YET = Set.of("busy", "moving", "unauthorized");
  private static final Set<String> FORGOTTEN = Set.of("too_old", "not_found");

  /** A node says so only of a key that it lacks, and that it would not have forgotten itself. */
  private static final String LOST_BY_A_RESTORE = "first_sent_at is before a restore, so";

  /** Weeks of logs may be read again, which must not fill the disk with rejections. */
  private static final int MOST_NAMED_SINGLY = 100;

  /**
   * @param workspaces of the lines that are left
   * @param refusals why each workspace that was tried has lines left
   */
  record Result(Path batch, long done, Set<String> workspaces, Map<String, String> refusals) {}

  private final StateFolder state;
  private final Biller.Cluster cluster;
  private final Path batch;
  private final List<WaitingLine> left = new ArrayList<>();
  private final List<Rejection> rejected = new ArrayList<>();
  private final List<Rejection> forgottenAgain = new ArrayList<>();
  private final Map<String, String> refusals = new HashMap<>();
  private long done;

  BatchAttempt(StateFolder state, Biller.Cluster cluster, Path batch) {
    this.state = state;
    this.cluster = cluster;
    this.batch = batch;
  }

  /** The lines of {@code heldBack} workspaces stay as they are. */
  Result run(Set<String> heldBack) throws IOException {
    List<WaitingLine> stored = state.readBatch(batch);
    List<WaitingLine> lines = new ArrayList<>();
    stored.forEach(line -> (heldBack.contains(line.workspace()) ? left : lines).add(line));
    if (!lines.isEmpty()) {
      send(lines);
    }
    Set<String> workspaces = left.stream().map(WaitingLine::workspace).collect(Collectors.toSet());
    return new Result(batch, done, workspaces, refusals);
  }

  private void send(List<WaitingLine> lines) throws IOException {
    Instant now = Instant.now();
    List<WaitingLine> sent = lines.stream().map(line -> line.sentAt(now)).toList();
    if (!sent.equals(lines)) {
      state.replaceBatch(batch, withLeft(sent));
    }
    state.noteSending();
    List<WaitingLine> stored = withLeft(sent);
    Biller.Reply reply;
    try {
      reply = cluster.send(sent.stream().map(WaitingLine::request).toList());
    } catch (IOException refused) {
      state.replaceBatch(batch, withLeft(lines));
      throw refused;
    }
    List<WaitingLine> lost = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      JsonNode answer = reply.answers().get(i);
      if (wasLostByARestore(sent.get(i), answer)) {
        lost.add(sent.get(i));
      } else {
        boolean hasDoubt = reply.hasDoubt() || answer.path("status").asText().equals("unknown");
        note((hasDoubt ? sent : lines).get(i), answer);
      }
    }
    if (!lost.isEmpty()) {
      // The lines keep their dates on disk, so each further try asks first whether they are young.
      Biller.Reply again = cluster.send(lost.stream().map(WaitingLine::undatedRequest).toList());
      IntStream.range(0, lost.size()).forEach(i -> note(lost.get(i), again.answers().get(i)));
    }
    rejected.addAll(
        forgottenAgain.size() > MOST_NAMED_SINGLY
            ? List.of(asOne(forgottenAgain))
            : forgottenAgain);
    state.reject(rejected);
    if (!left.equals(stored)) {
      state.replaceBatch(batch, left);
    }
  }

  /** The backup's cluster may have had a shorter retention, and forgotten a key that it billed. */
  private static boolean wasLostByARestore(WaitingLine line, JsonNode answer) {
    return answer.path("message").asText().contains(LOST_BY_A_RESTORE)
        && line.isDatedAfter(Instant.now().minusMillis(NodeSettings.MIN_RETENTION_MS));
  }

  private List<WaitingLine> withLeft(List<WaitingLine> lines) {
    List<WaitingLine> all = new ArrayList<>(left);
    all.addAll(lines);
    return all;
  }

  private void note(WaitingLine line, JsonNode answer) {
    String status = answer.path("status").asText();
    String why = status + ": " + answer.path("message").asText();
    if (DONE.contains(status) || (line.endsAWithdrawal() && status.equals("conflict"))) {
      done++;
    } else if (WaitingLine.isWithdrawal(line.request()) && CHARGED.contains(status)) {
      left.add(line.asRefund());
    } else if (status.equals("unknown") || NOTHING_DONE_YET.contains(status)) {
      left.add(line);
      refusals.put(line.workspace(), why);
    } else {
      boolean isForgottenAgain = line.isReadAgain() && FORGOTTEN.contains(status);
      (isForgottenAgain ? forgottenAgain : rejected).add(line.rejected(why));
    }
  }

  private static Rejection asOne(List<Rejection> lines) {
    Rejection first = lines.getFirst();
    String why =
        "%s; so are %d more lines up to byte %d, which were all read again after a restore"
            .formatted(first.why(), lines.size() - 1, lines.getLast().offset());
    return new Rejection(why, first.file(), first.offset(), first.line(), first.key());
  }
}
