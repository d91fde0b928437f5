package io.tallyhall.cli;

import io.tallyhall.files.TextFile;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads {@code name=value} lines. {@link java.util.Properties} would keep quotes and trailing
 * comments in a value, drop backslashes, and let a later line replace an earlier one.
 */
final class SettingsFile {
  private static final Pattern IGNORED = Pattern.compile("|(#|!|;|//).*");
  private static final Pattern LINE =
      Pattern.compile("(?i)(?:export\\h+)?(?:--|TALLYHALL_)?([\\w-]+)\\h*[=:]\\h*(.*)");
  private static final Pattern COMMENT = Pattern.compile("(^|\\h+)(#|;|//\\h).*");
  private static final Pattern QUOTED =
      Pattern.compile("[\"\u201C]([^\"\u201D]*)[\"\u201D](.*)|['\u2018]([^'\u2019]*)['\u2019](.*)");
  private static final Pattern DOUBTFUL = Pattern.compile("[\"'`\u2018-\u201E#;\\\\]|\\h\\S+=");
  private static final Pattern VARIABLE = Pattern.compile("\\$[{(A-Za-z_]");

  private SettingsFile() {}

  /** The values by name. Throws {@link IllegalArgumentException}, naming the line. */
  static Map<String, String> read(Path file, Set<String> names) {
    Map<String, String> settings = new HashMap<>();
    Iterator<String> lines = TextFile.read(file, 1).lines().map(SettingsFile::trim).iterator();
    for (int number = 1; lines.hasNext(); number++) {
      String line = lines.next();
      if (IGNORED.matcher(line).matches()) {
        continue;
      }
      String place = file + ", line " + number + ": ";
      for (; line.endsWith("\\") && lines.hasNext(); number++) {
        line = line.substring(0, line.length() - 1) + lines.next();
      }
      try {
        add(line, names, settings);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(place + e.getMessage(), e);
      }
    }
    return settings;
  }

  private static void add(String line, Set<String> names, Map<String, String> settings) {
    Matcher parts = LINE.matcher(line);
    check(parts.matches(), "write name=value, or a comment after #");
    String name = parts.group(1).toLowerCase(Locale.ROOT).replace('_', '-');
    check(names.contains(name), parts.group(1) + " is not a setting");
    String value = value(name, name.equals("data"), parts.group(2));
    String earlier = settings.put(name, value);
    check(earlier == null || earlier.equals(value), name + " was already set to " + earlier);
  }

  /** What {@code written} means without its quotes, padding and comment. */
  static String value(String name, boolean dataFolder, String written) {
    Matcher quoted = QUOTED.matcher(trim(written));
    String value;
    if (quoted.matches()) {
      int inside = quoted.group(1) != null ? 1 : 3;
      value = quoted.group(inside);
      check(
          COMMENT.matcher(quoted.group(inside + 1)).replaceFirst("").isEmpty(),
          name + " has text after its closing quote; quote the whole value");
    } else {
      value = COMMENT.matcher(trim(written)).replaceFirst("");
      Matcher doubt = DOUBTFUL.matcher(value);
      if (doubt.find()) {
        throw new IllegalArgumentException(
            "%s has `%s` in it; remove that, or quote the whole value"
                .formatted(name, doubt.group()));
      }
    }
    check(!value.isBlank(), name + " has no value; give one, or leave the setting out");
    check(!VARIABLE.matcher(value).find(), name + " names a variable, which is not expanded here");
    // Version 0.1.0 kept the quotes or the comment in the folder's name.
    check(
        !dataFolder || value.equals(written) || !new File(written).isDirectory(),
        "the data is in a folder named `%s`; rename it to `%s`".formatted(written, value));
    return value;
  }

  private static String trim(String text) {
    return text.replaceAll("^[\\s\\h\u200B\uFEFF]+|[\\s\\h\u200B]+$", "");
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
