package io.tallyhall.server.runtime;

import io.tallyhall.platform.Zones;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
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

  @Override
  public String edition() {
    return ZoneRulesProvider.getVersions("UTC").lastKey();
  }
}
