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
        public long millis() {
          return 0;
        }

        @Override
        public boolean isKnown() {
          return true;
        }

        @Override
        public long leaps() {
          return 0;
        }
      };

  /** False only for {@link #UNUSED}. */
  boolean isWitnessed();

  /** The clock that this node stamps entries with, even while that is in doubt. */
  long millis();

  /** False while the time is in doubt. This node is then no witness. */
  boolean isKnown();

  /** How often {@link #millis} has been found wrong, and put forward or back. */
  long leaps();
}
