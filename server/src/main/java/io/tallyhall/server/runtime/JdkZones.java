package io.tallyhall.server.runtime;

import io.tallyhall.platform.Zones;
import java.time.DateTimeException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The zone table of the JDK that runs this process. */
public final class JdkZones implements Zones {
  @Override
  public @Nullable ZoneId find(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException unknown) {
      return null;
    }
  }
}
