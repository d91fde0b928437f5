package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** Works out positions for one thread. A hot workspace's own hash is worked out only once. */
final class PositionHasher {
  private final MessageDigest sha = sha256();
  private final ByteWriter fields = new ByteWriter();
  private final byte[] digest = new byte[32];
  private @Nullable String lastWorkspace;
  private long lastHash;

  /** {@link #fields} begins with the last workspace, which takes this many bytes. */
  private int workspaceBytes;

  long hash(String workspace) {
    if (!workspace.equals(lastWorkspace)) {
      fields.clear();
      lastHash = digest(fields.string(workspace)).fixed64();
      lastWorkspace = workspace;
      workspaceBytes = fields.size();
    }
    return lastHash;
  }

  Position position(String workspace, String key) {
    long workspaceHash = hash(workspace);
    fields.truncate(workspaceBytes);
    ByteReader keyHash = digest(fields.string(key));
    return new Position(workspaceHash, keyHash.fixed64(), keyHash.fixed64());
  }

  private ByteReader digest(ByteWriter input) {
    sha.update(input.array(), 0, input.size());
    try {
      return new ByteReader(digest, 0, sha.digest(digest, 0, digest.length));
    } catch (DigestException e) {
      throw new AssertionError("the buffer holds a SHA-256 digest", e);
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
