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

  /** Whether it was heard after that time, and then not for a while, with no sign that it died. */
  boolean fellSilentAfter(long node, long time);
}
