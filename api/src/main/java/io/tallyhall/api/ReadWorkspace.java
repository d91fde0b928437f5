package io.tallyhall.api;

/** Answered by a {@link WorkspaceView}. */
public record ReadWorkspace(String workspace, boolean includeDeleted)
    implements Request.CustomerRead {
  public ReadWorkspace {
    Rules.checkWorkspace(workspace);
  }
}
