package io.tallyhall.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.Tuning;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A data folder of format version 1, kept in the repository, must always open. It has log segments,
 * a checkpoint and sealed records. Never write it again: a new format gets a folder of its own.
 */
class StoredDataTest {
  private static final Path STORED = Path.of("src/test/resources/data-format-1.zip");
  private static final Instant WRITTEN = Instant.parse("2027-01-10T12:00:00Z");
  private static final String WORKSPACE = "quillbyte é";
  private static final LimitSpec SPEC =
      new LimitSpec(
          "tokens", PeriodKind.MONTH, "Europe/Paris", WRITTEN.minusSeconds(86_400).toEpochMilli());
  private static final int CHARGES = 300;

  @TempDir Path dir;

  @Test
  void formatVersion1Opens() throws IOException {
    ZippedFolder.unpack(STORED, dir);
    checkContents(dir);
  }

  /** A later start, perhaps on another JDK, must not replay it under other zone rules. */
  @Test
  void aLogOfVersion1IsReplacedByACheckpointAtOnce() throws IOException {
    ZippedFolder.unpack(STORED, dir);
    checkContents(dir);

    assertThat(dir.resolve("log-0000000000000004")).doesNotExist();
    assertThat(dir.resolve("log-0000000000000005")).doesNotExist();
    try (LoneNode node = new LoneNode(dir, WRITTEN.plusSeconds(7_200), Tuning.DEFAULTS)) {
      assertThat(lookUp(node, "key-" + (CHARGES - 1)).decision()).isEqualTo(Status.ALLOWED);
    }
  }

  /** Leaves the folder under target/, from where the next format's can be taken. */
  @Test
  void aFolderWrittenTodayOpens() throws IOException {
    write(dir);
    ZippedFolder.pack(dir, Path.of("target", "data-today.zip"));
    checkContents(dir);
  }

  private static void write(Path folder) throws IOException {
    Tuning tiny =
        new Tuning(
            StorageSettings.TINY,
            ReplicationSettings.TINY,
            Tuning.DEFAULTS.placement(),
            UnaryOperator.identity(),
            Tuning.NO_OBSERVER);
    try (LoneNode node = new LoneNode(folder, WRITTEN, tiny)) {
      node.admin(new AdminRequest.PutSetting("colour", "green"));
      node.ask(new Request.PutLimit(WORKSPACE, "monthly", SPEC, 1_000, null, 1));
      node.ask(new Request.Grant(WORKSPACE, "monthly", "top-up", 500));
      node.ask(reserve("open"));
      node.ask(reserve("committed"));
      node.ask(Decide.commit(WORKSPACE, "committed", tokens(40)));
      node.ask(reserve("released"));
      node.ask(Decide.release(WORKSPACE, "released"));
      node.ask(Decide.charge(WORKSPACE, "denied", tokens(9_000)));
      node.ask(Decide.charge(WORKSPACE, "voided", tokens(1)).asFinishOnly());
      for (int i = 0; i < CHARGES; i++) {
        if (i == CHARGES / 2) {
          node.admin(new AdminRequest.Split(WORKSPACE, 4, true, 0));
        }
        node.ask(Decide.charge(WORKSPACE, "key-" + i, tokens(2)));
      }
    }
  }

  private static void checkContents(Path folder) throws IOException {
    try (LoneNode node = new LoneNode(folder, WRITTEN.plusSeconds(3_600), Tuning.DEFAULTS)) {
      assertThat(node.settings()).containsEntry("colour", "green");
      assertThat(((AdminReply.Ranges) node.admin(new AdminRequest.ListRanges(WORKSPACE))).ranges())
          .hasSize(4);
      assertThat(((Answer.Limits) node.ask(new Request.ListLimits(WORKSPACE))).limits())
          .extracting(Answer.Limit::spec)
          .containsExactly(SPEC);
      for (int i = 0; i < CHARGES; i++) {
        assertThat(
                ((Answer.Allowed) node.ask(Decide.charge(WORKSPACE, "key-" + i, tokens(2))))
                    .replayed())
            .isTrue();
      }
      assertThat(
              ((Answer.Granted) node.ask(new Request.Grant(WORKSPACE, "monthly", "top-up", 500)))
                  .replayed())
          .isTrue();
      assertThat(lookUp(node, "denied").decision()).isEqualTo(Status.DENIED);
      assertThat(lookUp(node, "voided").decision()).isEqualTo(Status.VOIDED);
      assertThat(lookUp(node, "committed").committed()).isEqualTo(tokens(40));
      assertThat(lookUp(node, "released").hold().state()).isEqualTo(HoldState.RELEASED);
      LimitUsage usage =
          ((Answer.Usage) node.ask(new Request.ReadUsage(WORKSPACE, null))).limits().getFirst();
      assertThat(List.of(usage.limit(), usage.used(), usage.held()))
          .containsExactly(1_500L, 640L, 100L);
      assertThat(node.ask(Decide.commit(WORKSPACE, "open", Amounts.NONE)).status())
          .isEqualTo(Status.COMMITTED);
      assertThat(node.ask(Decide.charge(WORKSPACE, "too much", tokens(761))).status())
          .isEqualTo(Status.DENIED);
      assertThat(node.ask(Decide.charge(WORKSPACE, "the rest", tokens(760))).status())
          .isEqualTo(Status.ALLOWED);
    }
  }

  private static Answer.Found lookUp(LoneNode node, String key) {
    return (Answer.Found) node.ask(Decide.lookup(WORKSPACE, key));
  }

  private static Decide reserve(String key) {
    return Decide.reserve(WORKSPACE, key, tokens(100), Rules.MAX_TTL_MS);
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
