package io.tallyhall.server.security;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Sha256;
import io.tallyhall.cluster.admin.TokenTerms;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A token as the cluster keeps it, in one replicated setting. Tokens are 256 random bits, so a fast
 * hash protects them as well as a slow one would.
 */
public record StoredToken(String name, String hash, Access.Granted access) {
  private static final String KEY_PREFIX = TokenTerms.KEY_PREFIX;
  private static final String FORMAT = "1";
  private static final SecureRandom RANDOM = new SecureRandom();

  public static String newSecret() {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    return "th_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
  }

  public static boolean isSecret(String text) {
    return text.matches("th_[A-Za-z0-9_-]{43}");
  }

  public static String hash(String secret) {
    return Sha256.hex(secret);
  }

  public static String settingKey(String name) {
    return KEY_PREFIX + name;
  }

  /** One field a line: a workspace cannot hold a line break, and is never empty. */
  public String settingValue() {
    String scopes = access.scopes().stream().map(Scope::name).collect(Collectors.joining(","));
    return valuePrefix(hash) + scopes + "\n" + Objects.requireNonNullElse(access.workspace(), "");
  }

  public static String valuePrefix(String hash) {
    return FORMAT + "\n" + hash + "\n";
  }

  /** Throws {@link InvalidRequestException} unless every node can read this setting's value. */
  public static void check(String settingValue) {
    try {
      allIn(Map.of(KEY_PREFIX, settingValue));
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new InvalidRequestException("stored must be a token as a backup has it");
    }
  }

  /** The values of the tokens among {@code settings}. */
  public static Map<String, String> valuesByName(Map<String, String> settings) {
    Map<String, String> values = new TreeMap<>();
    allIn(settings).forEach(token -> values.put(token.name(), token.settingValue()));
    return values;
  }

  /** The tokens among {@code settings}. One of a later format grants nothing on this node. */
  static List<StoredToken> allIn(Map<String, String> settings) {
    List<StoredToken> tokens = new ArrayList<>();
    settings.forEach(
        (key, value) -> {
          String[] fields = value.split("\n", -1);
          if (key.startsWith(KEY_PREFIX) && fields[0].equals(FORMAT)) {
            List<Scope> scopes = Stream.of(fields[2].split(",", -1)).map(Scope::valueOf).toList();
            var access = new Access.Granted(scopes, fields[3].isEmpty() ? null : fields[3]);
            tokens.add(new StoredToken(key.substring(KEY_PREFIX.length()), fields[1], access));
          }
        });
    return tokens;
  }
}
