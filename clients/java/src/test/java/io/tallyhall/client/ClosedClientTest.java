package io.tallyhall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import java.io.File;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;

/** As in a servlet container: the application has a class loader, and its thread outlives it. */
class ClosedClientTest {
  @Test
  void leavesNothingThatKeepsItsClasses() throws Exception {
    try (var node = new ScriptedNode(ScriptedHolds::agree)) {
      String address = node.settings().seeds().get(0).replace("127.0.0.1", "localhost");
      WeakReference<ClassLoader> loader = deploy(address);
      assertThat(ScriptedHolds.billed(node)).containsExactly("REPORT 4", "REPORT 6");

      for (int i = 0; i < 100 && loader.get() != null; i++) {
        System.gc();
        Thread.sleep(100);
      }
      assertThat(loader.get()).isNull();
    }
  }

  @SuppressWarnings("unchecked")
  private static WeakReference<ClassLoader> deploy(String address) throws Exception {
    List<URL> path = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      path.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object app = loader.loadClass(App.class.getName()).getConstructor().newInstance();
      ((Consumer<String>) app).accept(address);
      return new WeakReference<>(loader);
    }
  }

  /** Its work outlives its client. */
  public static final class App implements Consumer<String> {
    @Override
    public void accept(String address) {
      openAndCloseWithTls(address);
      var client = TallyhallClient.connect(address);
      client.withStreamReservation(
          "w",
          Amounts.of("tokens", 9),
          Duration.ofMinutes(1),
          hold -> {
            hold.use("tokens", 4);
            client.close();
            hold.use("tokens", 2);
            return null;
          });
      client.close();
    }

    /** Any authority will do, since no call is made. */
    private static void openAndCloseWithTls(String address) {
      try {
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init((KeyStore) null);
        byte[] der =
            ((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers()[0].getEncoded();
        Path pem = Files.createTempFile("ca", ".pem");
        Files.writeString(
            pem,
            "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                .formatted(Base64.getMimeEncoder().encodeToString(der)));
        new TallyhallClient(ClientSettings.of(List.of(address)).withAuthority(pem)).close();
        Files.delete(pem);
      } catch (GeneralSecurityException | IOException e) {
        throw new AssertionError(e);
      }
    }
  }
}
