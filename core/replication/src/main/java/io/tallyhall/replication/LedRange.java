package io.tallyhall.replication;

import io.tallyhall.api.Position;
import java.util.List;
import java.util.Optional;

/** What placement may see and ask of a range that this node leads. */
public interface LedRange {
  /**
   * A workspace that takes much of a range's load.
   *
   * @param home its first position
   * @param indivisibleShare the part of {@code share} that goes to one position, as all its checks
   *     and reads do, so that no cut can spread it
   */
  record HotWorkspace(String name, Position home, double share, double indivisibleShare) {}

  /** The requests since the last call, or since this term or the last split. */
  long takeRequests();

  /** Likewise the claims that it has made, and at a lower weight those that it has judged. */
  double takeClaims();

  /** About how many connections they come from; 0 until there have been enough to tell. */
  int callers();

  /** The busiest workspaces, busiest first, estimated from a sample of recent requests. */
  List<HotWorkspace> hotWorkspaces();

  /** A workspace boundary that divides recent load about evenly, if there is one. */
  Optional<Position> loadMidpoint();

  /** A workspace boundary that about halves the accounts, if they take more heap than that. */
  Optional<Position> accountsMidpoint(long aboveBytes);

  /** Likewise for the rows of subjects, and perhaps within a workspace. */
  Optional<Position> subjectsMidpoint(long aboveBytes);

  /** Whether it has put a split off for claims that should be finished within milliseconds. */
  boolean isDrainingForSplit();

  /** For tests: answers {@code moving} to every request for this long, as a slow handoff would. */
  void stall(long millis);
}
