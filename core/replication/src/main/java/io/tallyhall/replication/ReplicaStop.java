package io.tallyhall.replication;

/**
 * Why a replica applies nothing more.
 *
 * @param index the first entry that it has not applied
 * @param workspace whose command threw; empty if it was no one workspace's
 */
public record ReplicaStop(long group, long index, String workspace, String cause) {
  private static final int MOST_CAUSE_CHARS = 200;

  public static ReplicaStop of(long group, long index, String workspace, Throwable thrown) {
    String name = thrown.getClass().getSimpleName();
    String cause = thrown.getMessage() == null ? name : name + ": " + thrown.getMessage();
    String shortened = cause.substring(0, Math.min(cause.length(), MOST_CAUSE_CHARS));
    return new ReplicaStop(group, index, workspace, shortened.replaceAll("\\p{Cntrl}", " "));
  }

  /** Such as "entry 7, of the workspace acme, failed with AssertionError: holding 1 of 0". */
  public String describe() {
    String whose = workspace.isEmpty() ? "" : ", of the workspace " + workspace + ",";
    return "entry %d%s failed with %s".formatted(index, whose, cause);
  }
}
