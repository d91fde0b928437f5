package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RaftLogTest {
  private final Random random = new Random(1);
  private final RaftLog log = new RaftLog(RaftStart.founding(1, List.of(1L, 2L, 3L), 1));
  private long term = log.last().term();
  private long ticket;

  @Test
  void whatItRemembersOfItsEndAgreesWithItsEntriesAfterEveryChange() {
    for (int step = 0; step < 20_000; step++) {
      change();

      List<Entry> entries = log.entriesAfter(log.base().index(), Long.MAX_VALUE);
      assertThat(log.last()).isEqualTo(entries.isEmpty() ? log.base() : entries.getLast().id());
      assertThat(log.idAt(log.base().index())).isEqualTo(log.base());
      long bytes = 0;
      Membership members = null;
      for (Entry entry : entries) {
        bytes += entry.command().length + 96;
        members = entry.kind() == Entry.MEMBERSHIP ? entry.membership() : members;
        assertThat(log.idAt(entry.index())).isEqualTo(entry.id());
        assertThat(log.bytesBetween(log.base().index(), entry.index())).isEqualTo(bytes);
      }
      assertThat(log.membership().since().index()).isLessThanOrEqualTo(log.lastIndex());
      if (members != null) {
        assertThat(log.membership()).isEqualTo(members);
      }
    }
  }

  @Test
  void anEntryIsSyncedOnlyByItsOwnTicket() {
    long first = log.lastIndex() + 1;
    append(first);
    append(first + 1);
    log.storeThrough(first + 1, _ -> ++ticket);

    log.markSynced(1);
    assertThat(log.synced()).isEqualTo(first);
    log.markSynced(2);
    assertThat(log.synced()).isEqualTo(first + 1);
  }

  private void change() {
    switch (random.nextInt(12)) {
      case 0 -> {
        term++;
        append(random.nextLong(log.committed(), log.lastIndex() + 1) + 1);
      }
      case 1 -> log.dropUnstored();
      case 2, 3 -> {
        log.storeThrough(random.nextLong(log.stored(), log.lastIndex() + 1), _ -> ++ticket);
        log.markSynced(ticket);
        log.commit(random.nextLong(log.committed(), log.stored() + 1));
      }
      case 4 -> {
        while (log.nextCommitted() != null) {
          log.compact(log.applied() - random.nextInt(2));
        }
      }
      case 5 -> {
        var beyond = new LogId(++term, log.lastIndex() + 3);
        log.install(beyond, new Membership(beyond, List.of(1L), List.of()), History.NONE);
      }
      default -> append(log.lastIndex() + 1);
    }
  }

  private void append(long index) {
    log.append(
        random.nextInt(5) == 0
            ? Entry.of(new Membership(new LogId(term, index), List.of(1L, 2L), List.of()))
            : new Entry(term, index, Entry.FIRST_HOST_KIND, new byte[random.nextInt(9)]));
  }
}
