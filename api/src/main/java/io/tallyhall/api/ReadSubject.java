package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/**
 * The counters of a subject, or of its member if the party names one. It is answered by {@link
 * Answer.Usage}, for the periods that hold {@code atMs}, or else now.
 */
public record ReadSubject(String workspace, Party party, @Nullable Long atMs)
    implements Request.SubjectRead {
  public ReadSubject {
    Rules.checkWorkspace(workspace);
    Rules.check(!party.isNone(), "subject is required");
    Rules.checkInstant("at", atMs);
  }

  @Override
  public Position position() {
    return party.positionIn(workspace);
  }
}
