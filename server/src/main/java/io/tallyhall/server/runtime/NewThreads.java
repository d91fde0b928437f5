package io.tallyhall.server.runtime;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds each of this process's threads twice, since at first it may be too new to have its name.
 */
final class NewThreads {
  private Set<OwnThread> seen = Set.of();
  private Set<OwnThread> seenTwice = Set.of();

  List<OwnThread> look() {
    Set<OwnThread> now = OwnThread.all();
    List<OwnThread> found = now.stream().filter(thread -> !seenTwice.contains(thread)).toList();
    seenTwice = now.stream().filter(seen::contains).collect(Collectors.toSet());
    seen = now;
    return found;
  }
}
