package io.tallyhall.raft;

/** How steadily this node has heard from the nodes that it shares groups with. */
public interface Contacts {
  /** For a host that keeps no such record. */
  Contacts STEADY =
      new Contacts() {
        @Override
        public long now() {
          return 0;
        }

        @Override
        public boolean isHeard(long node) {
          return true;
        }

        @Override
        public boolean fellSilentAfter(long node, long time) {
          return false;
        }
      };

  /** On a monotonic clock. */
  long now();

  boolean isHeard(long node);

  /** Whether it spoke or refused a connection after that time, and then did neither for a while. */
  boolean fellSilentAfter(long node, long time);
}
