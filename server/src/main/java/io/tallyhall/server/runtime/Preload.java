package io.tallyhall.server.runtime;

import io.tallyhall.cluster.directory.DirectoryState;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.RecordJson;
import io.tallyhall.server.net.QuietReads;

/**
 * Loads the libraries that every start needs on other cores, while the command line is read. A
 * failure here shows when the start itself uses that library. See journal/start-up.md.
 */
public final class Preload {
  private Preload() {}

  public static void begin() {
    var _ =
        Meanwhile.begin(
            "load-json",
            () -> {
              RecordJson.prepare(NodeFile.Content.class);
              return DirectoryState.factory();
            });
    var _ = Meanwhile.begin("load-libc", () -> Libc.STATFS);
    var _ = Meanwhile.begin("load-reads", QuietReads::new);
  }
}
