package io.tallyhall.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads a file that a person saved. What is wrong with it is thrown as an {@link
 * IllegalArgumentException} that names the file.
 */
public final class TextFile {
  private TextFile() {}

  /** UTF-8, less any byte-order mark. The file may be a pipe. */
  public static String read(Path file, int maxMebibytes) {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("there is no file named " + file);
    }
    try (InputStream in = Files.newInputStream(file)) {
      ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(maxMebibytes << 20));
      if (in.read() >= 0) {
        throw new IllegalArgumentException(file + " is over " + maxMebibytes + " MiB");
      }
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(bytes)
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          file + " is not UTF-8 text; save it as UTF-8 (from a spreadsheet, as \"CSV UTF-8\")", e);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
  }

  /** A file that holds one token. No message quotes it. */
  public static String readToken(Path file) {
    String token = read(file, 1).strip();
    if (!token.matches("[\\w.~+/-]+=*")) {
      throw new IllegalArgumentException(
          file + (token.isEmpty() ? " is empty" : " must hold the token alone, with no quotes"));
    }
    return token;
  }
}
