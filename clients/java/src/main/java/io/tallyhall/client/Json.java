package io.tallyhall.client;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The little JSON that bills need, since the client brings no library: no arrays or fractions. */
final class Json {
  private static final int MAX_DEPTH = 2;
  private static final Pattern TOKEN =
      Pattern.compile("\\G\\s*+([{}:,]|true|false|\\d{1,18}+|\"(?:[^\"\\\\]++|\\\\.)*+\"|\\z)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|(.))");

  private final Matcher tokens;

  private Json(String text) {
    tokens = TOKEN.matcher(text);
  }

  /** Of text, a whole number, a boolean or a map of those. No name has a control character. */
  static String write(Object value) {
    if (value instanceof Map<?, ?> fields) {
      return fields.entrySet().stream()
          .map(each -> write(each.getKey()) + ":" + write(each.getValue()))
          .collect(joining(",", "{", "}"));
    }
    return value instanceof String text
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : value.toString();
  }

  static Object read(String text) {
    Json json = new Json(text);
    Object value = json.value(json.next(), 0);
    expect("", json.next());
    return value;
  }

  private Object value(String token, int depth) {
    if (token.equals("true") || token.equals("false")) {
      return Boolean.valueOf(token);
    } else if (token.startsWith("\"")) {
      return text(token);
    } else if (!token.equals("{") || depth == MAX_DEPTH) {
      return Long.valueOf(token);
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    for (String next = next(); !next.equals("}"); next = next()) {
      if (!fields.isEmpty()) {
        expect(",", next);
        next = next();
      }
      String name = text(next);
      expect(":", next());
      fields.put(name, value(next(), depth + 1));
    }
    return fields;
  }

  private String next() {
    if (!tokens.find()) {
      throw new IllegalArgumentException("it is not JSON");
    }
    return tokens.group(1);
  }

  private static String text(String token) {
    expect("\"", token.startsWith("\"") ? "\"" : token);
    return ESCAPE
        .matcher(token.substring(1, token.length() - 1))
        .replaceAll(escape -> Matcher.quoteReplacement(unescaped(escape.group(1), escape.group())));
  }

  private static String unescaped(@Nullable String hex, String escape) {
    if (hex != null) {
      return String.valueOf((char) Integer.parseInt(hex, 16));
    }
    return escape.equals("\\/") ? "/" : escape.translateEscapes();
  }

  private static void expect(String wanted, String token) {
    if (!wanted.equals(token)) {
      throw new IllegalArgumentException("its JSON has '" + token + "' for '" + wanted + "'");
    }
  }
}
