package io.tallyhall.raft;

/** The time of day, which followers check their leader's against. It never decides who leads. */
public interface RaftClock {
  /** For a host whose entries carry no time. */
  RaftClock UNUSED =
      new RaftClock() {
        @Override
        public boolean isWitnessed() {
          return false;
        }

        @Override
        public long leaderMillis() {
          return 0;
        }

        @Override
        public long witnessMillis() {
          return 0;
        }

        @Override
        public long leaps() {
          return 0;
        }
      };

  /** False only for {@link #UNUSED}. */
  boolean isWitnessed();

  /** The clock that this node stamps entries with, even while that is in doubt. */
  long leaderMillis();

  /** This node's best guess of the true time. */
  long witnessMillis();

  /** How often {@link #leaderMillis} has been found behind, and put forward. */
  long leaps();
}
