package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.security.DigestException;
import java.security.MessageDigest;

/** Works out positions: the first bytes of the SHA-256 of the encoded names. */
final class PositionHasher {
  private static final PerThread<PositionHasher> OF_THREAD = new PerThread<>(PositionHasher::new);

  private final MessageDigest sha = Sha256.newDigest();
  private final ByteWriter fields = new ByteWriter();
  private final byte[] digest = new byte[32];

  static long hash(byte[] encodedWorkspace) {
    return OF_THREAD.get().digest(encodedWorkspace, encodedWorkspace.length).fixed64();
  }

  static Position position(WorkspaceName workspace, byte[] key) {
    PositionHasher hasher = OF_THREAD.get();
    ByteWriter fields = hasher.fields;
    fields.clear();
    fields.raw(workspace.encoded, 0, workspace.encoded.length).bytes(key);
    ByteReader keyHash = hasher.digest(fields.array(), fields.size());
    return SubjectKey.place(
        key, new Position(workspace.hash, keyHash.fixed64(), keyHash.fixed64()));
  }

  /** Valid until this thread hashes again. */
  static ByteReader ofNames(byte[] subject, byte[] member) {
    PositionHasher hasher = OF_THREAD.get();
    ByteWriter fields = hasher.fields;
    fields.clear();
    fields.bytes(subject).bytes(member);
    return hasher.digest(fields.array(), fields.size());
  }

  private ByteReader digest(byte[] input, int length) {
    sha.update(input, 0, length);
    try {
      return new ByteReader(digest, 0, sha.digest(digest, 0, digest.length));
    } catch (DigestException e) {
      throw new AssertionError("the buffer holds a SHA-256 digest", e);
    }
  }
}
