package io.tallyhall.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Rules;
import io.tallyhall.cluster.directory.SharedSettings;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Where a cluster sends its alerts, and the secret that signs them as Standard Webhooks has it. */
public record Webhook(String url, String secret) {
  /** Among the cluster's shared settings. */
  public static final String SETTING = SharedSettings.WEBHOOK;

  private static final String SECRET_PREFIX = "whsec_";
  private static final String HMAC = "HmacSHA256";
  private static final int LONGEST_URL = 900;

  public Webhook {
    Rules.check(
        url.length() <= LONGEST_URL && isHttp(url),
        "url must be an http or https URL of up to "
            + LONGEST_URL
            + " ASCII characters, with no user name or password");
    Rules.check(
        secret.matches(SECRET_PREFIX + "[A-Za-z0-9+/]{43}="),
        "secret is not one that a cluster has made");
  }

  /** The secret follows from the URL and the cluster's key, so every node makes the same. */
  public static Webhook of(String url, String clusterKey) {
    return new Webhook(
        url, SECRET_PREFIX + mac(clusterKey.getBytes(UTF_8), "webhook\n", url.getBytes(UTF_8)));
  }

  public static @Nullable Webhook in(Map<String, String> settings) {
    String value = settings.get(SETTING);
    if (value == null) {
      return null;
    }
    String[] fields = value.split("\n", -1);
    return new Webhook(fields[0], fields[1]);
  }

  public String settingValue() {
    return url + "\n" + secret;
  }

  public String signature(String id, long epochSeconds, byte[] body) {
    byte[] key = Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
    return "v1," + mac(key, id + "." + epochSeconds + ".", body);
  }

  /** Only the host, since a path may be a secret too. */
  @Override
  public String toString() {
    return URI.create(url).getAuthority();
  }

  private static boolean isHttp(String url) {
    try {
      URI uri = new URI(url);
      return url.matches("https?://[!-~]+")
          && uri.getHost() != null
          && uri.getUserInfo() == null
          && uri.getPort() <= 0xffff;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private static String mac(byte[] key, String head, byte[] rest) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      mac.update(head.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(mac.doFinal(rest));
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }
}
