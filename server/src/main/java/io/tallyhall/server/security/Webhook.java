package io.tallyhall.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.cluster.directory.SharedSettings;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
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
  private static final int SECRET_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  public Webhook {
    checkUrl(url);
    Rules.check(
        secret.matches(SECRET_PREFIX + "[A-Za-z0-9+/]{43}="),
        "secret is not one that a cluster has made");
  }

  public static Webhook withNewSecret(String url) {
    byte[] bits = new byte[SECRET_BYTES];
    RANDOM.nextBytes(bits);
    return new Webhook(url, SECRET_PREFIX + Base64.getEncoder().encodeToString(bits));
  }

  /** A cluster of release 0.6.0 without credentials made the secret from the URL alone. */
  public boolean hasGuessableSecret() {
    return secret.equals(
        SECRET_PREFIX + mac("node".getBytes(UTF_8), "webhook\n", url.getBytes(UTF_8)));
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

  /** Stored URLs pass through here too, so this may refuse none that an earlier release took. */
  private static void checkUrl(String url) {
    Rules.check(url.length() <= LONGEST_URL, "url may have " + LONGEST_URL + " characters");
    Rules.check(url.matches("[!-~]*"), "url must be in ASCII, without spaces");
    Rules.check(url.matches("https?://.*"), "url must begin with http:// or https://");
    URI uri;
    try {
      // Services in containers often have an underscore, which URI takes in no host.
      uri = new URI(url.replace('_', 'x')).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new InvalidRequestException("url is malformed: " + e.getReason());
    }
    Rules.check(
        !url.matches("https://[^/?#@]*_.*"),
        "with https, the host in url cannot have an underscore, since no certificate may name it");
    Rules.check(uri.getHost() != null, "url must have a host");
    Rules.check(uri.getUserInfo() == null, "url cannot have a user name or password");
    Rules.check(uri.getPort() <= 0xffff, "the port in url must be at most 65535");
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
