package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.platform.inmemory.ManualClock;
import io.tallyhall.server.runtime.FolderDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Folders that 0.2.0 to 0.6.0 backed up into twice, once after each workspace's calls. Never write
 * them again. The server's {@code ReleasedDataTest} lists those calls.
 */
class ReleasedBackupTest {
  @ParameterizedTest
  @CsvSource({
    "1, 2027-01-05T19:28:46Z",
    "2, 2027-01-06T12:09:00Z",
    "3, 2027-01-06T17:58:34Z",
    "4, 2027-01-08T23:00:40Z",
    "5, 2027-01-09T09:49:11Z"
  })
  void itRestoresWhole(int format, Instant anHourLater) throws IOException {
    MemoryAccess copy = restored(format, anHourLater);

    for (String workspace : List.of("restarted", "killed")) {
      List<Decide> charges =
          IntStream.range(0, 100)
              .mapToObj(i -> Decide.charge(workspace, "key-" + i, tokens(2)))
              .toList();
      assertThat(copy.ask(charges))
          .allMatch(answer -> answer instanceof Answer.Allowed it && it.replayed());
      assertThat(copy.ask(Decide.commit(workspace, "over", tokens(200))))
          .isEqualTo(new Answer.Committed(tokens(100), tokens(100), true));
      assertThat(copy.ask(Decide.charge(workspace, "voided", tokens(1))).status())
          .isEqualTo(Status.VOIDED);
      assertThat(copy.ask(new Request.Grant(workspace, "monthly", "top-up", 100)))
          .isInstanceOfSatisfying(Answer.Granted.class, it -> assertThat(it.replayed()).isTrue());
      assertThat(copy.ask(Decide.charge(workspace, "new", tokens(1))).status())
          .as("what was free pays the overage")
          .isEqualTo(Status.DENIED);
      assertThat(copy.ask(Decide.commit(workspace, "open", tokens(40))))
          .isEqualTo(new Answer.Committed(tokens(40), Amounts.NONE, false));
      assertThat(((Answer.Usage) copy.ask(new Request.ReadUsage(workspace, null, true))).limits())
          .extracting(LimitUsage::name, LimitUsage::used, LimitUsage::held, LimitUsage::overage)
          .containsExactly(
              tuple("daily", 1_190L, 0L, 0L),
              tuple("monthly", 1_100L, 0L, 90L),
              tuple("seats", 3L, 0L, 0L));
      if (format >= 2) {
        assertThat(((Answer.Found) copy.ask(Decide.lookup(workspace, "owed"))).limit())
            .isEqualTo("monthly");
        assertThat(
                ((Answer.Usage) copy.ask(new Request.ReadUsage(workspace + "-paused", null)))
                    .limits())
            .extracting(LimitUsage::limit, LimitUsage::used)
            .containsExactly(tuple(100L, 15L));
      }
    }
  }

  @Test
  void rowsKeepTheIdsThatRelease06GaveThem() throws IOException {
    MemoryAccess copy = restored(5, Instant.parse("2027-01-09T09:49:11Z"));

    assertThat(new CustomerView(copy).feedOf("customer"))
        .extracting(FeedRow::id)
        .containsExactlyInAnyOrder(
            "1ab02d0eca631277229910f9ea3ed882", "5c92244a57dbdce8229910f9ea3ed883");
  }

  private static MemoryAccess restored(int format, Instant now) throws IOException {
    Path stored = Path.of("src/test/resources/backup-format-" + format);
    MemoryAccess copy = new MemoryAccess(3, 1, now.toEpochMilli() - new ManualClock().wallMillis());
    try (FolderDisk folder = FolderDisk.readOnly(stored)) {
      Restore.run(copy, folder, _ -> {});
    }
    return copy;
  }

  private static Amounts tokens(long amount) {
    return Amounts.of("tokens", amount);
  }
}
