package io.tallyhall.replication;

/** How many subjects and members a workspace has in some ranges. A new limit lengthens each. */
public record PartyRows(long subjects, long members) {
  public static final PartyRows NONE = new PartyRows(0, 0);

  public PartyRows plus(PartyRows other) {
    return new PartyRows(subjects + other.subjects, members + other.members);
  }
}
