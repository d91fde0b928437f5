package io.tallyhall.api;

/** One subject's members from {@code position} on; answered by {@link Answer.Members}. */
public record ListMembers(String workspace, Party subject, Position position, int max)
    implements Request.SubjectRead {
  public static final String AWAITS_UPGRADE =
      "busy: members are listed once every node of the cluster runs release 0.8.0 or later";

  public ListMembers {
    Rules.checkWorkspace(workspace);
    Rules.check(subject.level() == Per.SUBJECT, "a subject is required, and no member");
    Rules.checkRange("page_size", max, 1, Rules.MAX_PAGE);
    Rules.check(
        Bounds.ofSubject(subject.positionIn(workspace)).contains(position),
        "cursor belongs to another subject");
  }

  /** The first page. */
  public ListMembers(String workspace, Party subject, int max) {
    this(workspace, subject, subject.positionIn(workspace), max);
  }

  public ListMembers from(Position next) {
    return new ListMembers(workspace, subject, next, max);
  }
}
