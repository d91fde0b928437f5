package io.tallyhall.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.platform.BootNote;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.fake.FakeMachine;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogNoteTest {
  private static final long NODE = 7;

  private final FakeMachine machine = new FakeMachine(1);
  private SharedLog log;
  private long lineage;

  @BeforeEach
  void start() throws IOException {
    restart();
    write();
    lineage = log.note().lineage();
  }

  @Test
  void theLineageLastsUntilAReboot() throws IOException {
    for (int run = 0; run < 4; run++) {
      assertThat(restart().lineage()).isEqualTo(lineage);
      if (run % 2 == 0) {
        write();
      }
    }

    machine.powerCut();
    assertNewLineage(false);
  }

  @Test
  void theNoteKnowsOfASyncBeforeAnyListenerDoes() {
    long[] noted = {0};
    log.onDurable(_ -> noted[0] = machine.environment().bootNotes().open(NODE).found().end());
    write();

    assertThat(noted[0]).isEqualTo(log.end());
  }

  @Test
  void failedSyncsInARowKeepTheLineage() throws IOException {
    for (int run = 0; run < 3; run++) {
      machine.disk().failNextSync();
      assertThatThrownBy(this::write).isInstanceOf(UncheckedIOException.class);
      assertThat(restart().lineage()).isEqualTo(lineage);
    }
  }

  @Test
  void aCopyFromOneSyncEarlierContradictsTheNoteUntilItHasLogged() throws IOException {
    MemoryDisk old = machine.disk().copy();
    write();
    putBack(old);

    assertNewLineage(true);
    assertNewLineage(true);
    write();
    assertThat(restart().contradictsTheLog()).isFalse();
  }

  @Test
  void aCopyOfTheLastStateIsAsGoodAsTheFolder() throws IOException {
    putBack(machine.disk().copy());

    assertThat(restart().lineage()).isEqualTo(lineage);
  }

  @Test
  void aLogThatWentOnElsewhereIsNeitherResumedNorOld() throws IOException {
    machine.killLeavingItsNote();
    log = open(machine.environment().withBootNotes(BootNote.Shelf.NONE));
    write();

    assertNewLineage(false);
  }

  @Test
  void aWithheldNoteCountsAgainOnlyOnceThatRecordIsSynced() throws IOException {
    log.note().withholdUntil(log.end() + 2);
    write();
    write();
    assertThat(restart().lineage()).isEqualTo(lineage);

    log.note().withholdUntil(log.end() + 2);
    write();
    assertNewLineage(false);
  }

  private void assertNewLineage(boolean isOld) throws IOException {
    LogNote note = restart();
    assertThat(note.lineage()).isNotEqualTo(lineage);
    assertThat(note.contradictsTheLog()).isEqualTo(isOld);
  }

  private void putBack(MemoryDisk copy) {
    machine.killLeavingItsNote();
    machine.disk().list().forEach(machine.disk()::delete);
    copy.list().forEach(name -> machine.disk().takeFrom(copy, name));
  }

  private LogNote restart() throws IOException {
    machine.killLeavingItsNote();
    log = open(machine.environment());
    return log.note();
  }

  private static SharedLog open(Environment environment) throws IOException {
    LogRecovery found =
        LogRecovery.read(environment.disk(), NODE, LogPosition.start(NODE), (_, _) -> {});
    return SharedLog.open(environment, StorageSettings.TINY, found);
  }

  private void write() {
    log.append(new byte[1], 0, 1);
    log.sync();
    machine.workers().runAll();
  }
}
