package io.tallyhall.replication.host;

import io.tallyhall.platform.KnownLives;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.VotersLog;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.state.AppliedState;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says when a replica's log may count towards a majority that a caller gathers. */
final class VotersLogs {
  private static final int MOST_UNAPPLIED = 64;

  private VotersLogs() {}

  /** Null if it may have forgotten entries, or its range or its voters may be changing. */
  static @Nullable VotersLog of(LocalReplica replica, long self, KnownLives lives) {
    Raft raft = replica.raft();
    Membership members = raft.membership();
    AppliedState state = replica.state();
    if (state == null
        || replica.isStopped()
        || replica.seal() != null
        || !raft.hasRecovered()
        || !members.isVoter(self)
        || members.fullSize() != 0
        || raft.lastIndex() - raft.applied().index() > MOST_UNAPPLIED) {
      return null;
    }
    List<byte[]> commands = new ArrayList<>();
    for (Entry entry : raft.entriesAfter(raft.applied().index())) {
      if (entry.kind() == AppliedState.COMMAND) {
        commands.add(entry.command());
      } else if (entry.kind() != Entry.NO_OP) {
        return null;
      }
    }
    // A plain majority also meets every quorum of a swap.
    return new VotersLog(
        roster(replica.group(), members, lives),
        members.voters().size() / 2 + 1,
        state.machine().unwrapped(),
        commands);
  }

  /** With the lives, so that a process which has been replaced agrees with no other voter. */
  private static long roster(long group, Membership members, KnownLives lives) {
    long roster = mix(mix(mix(0, group), members.since().term()), members.since().index());
    for (long voter : members.voters()) {
      KnownLives.Known known = lives.of(voter);
      roster = mix(roster, known == null ? voter : known.life().number());
    }
    return roster;
  }

  private static long mix(long hash, long value) {
    return HashCommon.murmurHash3(hash ^ value);
  }
}
