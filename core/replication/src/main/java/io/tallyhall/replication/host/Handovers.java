package io.tallyhall.replication.host;

import io.tallyhall.replication.local.LocalReplica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;

/** The one way in which a node gives leadership away, whatever its reason. */
final class Handovers {
  private int turn;

  /** False unless the replica serves, and a voter that suits has caught up and is given it. */
  boolean begin(LocalReplica replica, LongPredicate suits) {
    return begin(replica, suits, voter -> replica.drive().transferTo(voter));
  }

  /** The same, but a slow successor will do. */
  boolean beginPatiently(LocalReplica replica) {
    return begin(replica, _ -> true, voter -> replica.drive().transferPatientlyTo(voter));
  }

  /** Voters take turns, so that a node's ranges do not all go to one. */
  private boolean begin(LocalReplica replica, LongPredicate suits, LongPredicate transfer) {
    if (!replica.isServing()) {
      return false;
    }
    List<Long> followers = new ArrayList<>(replica.raft().membership().voters());
    followers.removeIf(
        voter ->
            voter == replica.raft().leader()
                || replica.isStoppedOn(voter)
                || replica.lacksRecordsOn(voter)
                || !suits.test(voter));
    if (followers.size() > 1) {
      Collections.rotate(followers, turn++);
    }
    for (long follower : followers) {
      if (transfer.test(follower)) {
        return true;
      }
    }
    return false;
  }
}
