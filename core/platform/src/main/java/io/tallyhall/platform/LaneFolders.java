package io.tallyhall.platform;

import java.io.IOException;

/**
 * A node's data folder, which is its first lane's, and the folders of its other lanes within it.
 */
public interface LaneFolders {
  /** One more than the number of the last lane that has a folder, and at least one. */
  int count() throws IOException;

  /** Makes it if it is missing. */
  Disk of(int lane) throws IOException;

  static String nameOf(int lane) {
    return "lane-" + lane;
  }
}
