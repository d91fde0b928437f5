package io.tallyhall.api;

/** One range's subjects from {@code position} on; answered by {@link Answer.Subjects}. */
public record ListSubjects(String workspace, Position position, int max)
    implements Request.SubjectRead {
  public ListSubjects {
    Rules.checkWorkspace(workspace);
    Rules.checkRange("page_size", max, 1, Rules.MAX_PAGE);
    Rules.checkCursor(workspace, position);
  }
}
