package io.tallyhall.storage;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** File names made of a prefix and 16 hexadecimal digits, which sort by number. */
public record NumberedNames(String prefix) {
  private static final Pattern DIGITS = Pattern.compile("[0-7][0-9a-f]{15}");

  public String of(long number) {
    return prefix + HexFormat.of().toHexDigits(number);
  }

  /** The numbers of the files that exist, ascending. */
  public List<Long> list(Disk disk) throws IOException {
    return disk.list().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .filter(DIGITS.asMatchPredicate())
        .map(HexFormat::fromHexDigitsToLong)
        .toList();
  }
}
