package io.tallyhall.simulation.backup;

import io.tallyhall.simulation.history.LoggedPeriods;
import io.tallyhall.simulation.history.WorkspaceHistory;
import java.util.List;

/**
 * All that a restored cluster is judged by: the old one's history, its backup and its callers' log.
 */
public record Origin(
    List<WorkspaceHistory> workspaces, LoggedPeriods periods, SavedBackup backup, CallersLog log) {}
