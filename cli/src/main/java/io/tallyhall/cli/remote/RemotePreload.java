package io.tallyhall.cli.remote;

import io.tallyhall.server.net.OutboundHttp;
import io.tallyhall.server.runtime.Meanwhile;
import java.time.Duration;

/**
 * Loads JSON and HTTP on other cores while the command line is read, since each of the three takes
 * a third of a short command's time. See journal/start-up.md.
 */
public final class RemotePreload {
  private RemotePreload() {}

  public static void begin() {
    var _ = Meanwhile.begin("load-json", () -> Api.JSON.readTree("{\"a\": [1]}").toString());
    var _ = Meanwhile.begin("load-http", () -> OutboundHttp.create(null, Duration.ZERO));
  }
}
