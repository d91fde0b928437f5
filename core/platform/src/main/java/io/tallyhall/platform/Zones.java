package io.tallyhall.platform;

import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * This node's table of time zones. It differs between nodes, and changes when the JDK is updated.
 * Any thread may call it.
 */
public interface Zones {
  Zones UTC_ONLY = name -> name.equals("UTC") ? ZoneOffset.UTC : null;

  /** Null if the table has no zone of that name. */
  @Nullable ZoneId find(String name);

  /** Tables of one edition have the same rules. */
  default String edition() {
    return "";
  }
}
