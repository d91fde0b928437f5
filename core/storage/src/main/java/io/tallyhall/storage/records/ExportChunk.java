package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;

/**
 * One block of an export. Each of the source's files becomes a run of chunks, and a file again.
 *
 * @param number counts an export's chunks from 0
 * @param runRecords about how many records the run has if this chunk begins it, and otherwise 0
 * @param forgottenThroughMs the source lacks older records because they expired
 * @param block empty in the one chunk of an export that has only that time to tell
 * @param ageMs the run's age in running time; it comes last, where release 0.5.0 does not look
 */
record ExportChunk(
    long number,
    long windowMs,
    int runRecords,
    long forgottenThroughMs,
    ByteSlice block,
    long ageMs) {
  private static final int VERSION = 2;

  ExportChunk(
      long number, long windowMs, int runRecords, long forgottenThroughMs, ByteSlice block) {
    this(number, windowMs, runRecords, forgottenThroughMs, block, RecordFile.UNKNOWN_AGE_MS);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(block.length() + 64);
    out.u8(VERSION)
        .varint(number)
        .varint(windowMs)
        .varint(runRecords)
        .varint(forgottenThroughMs)
        .fixed64(headerCheck());
    block.write(out);
    if (ageMs < RecordFile.UNKNOWN_AGE_MS) {
      out.varint(ageMs).fixed64(Row.mix(ageMs));
    }
    return out.toArray();
  }

  static ExportChunk decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.u8() != VERSION) {
      throw new MalformedException("a chunk of records has an unknown version");
    }
    long number = in.varint();
    long windowMs = in.varint();
    int runRecords = in.upTo((int) RecordFile.MAX_RECORDS);
    long forgottenThroughMs = in.varint();
    long check = in.fixed64();
    ByteSlice block = in.slice();
    boolean aged = in.remaining() > 0;
    long ageMs = aged ? in.varint() : RecordFile.UNKNOWN_AGE_MS;
    ExportChunk chunk =
        new ExportChunk(number, windowMs, runRecords, forgottenThroughMs, block, ageMs);
    if (check != chunk.headerCheck()
        || (aged && in.fixed64() != Row.mix(ageMs))
        || windowMs != Row.windowOf(windowMs)) {
      throw new MalformedException("a chunk of records has a damaged header");
    }
    return chunk;
  }

  private long headerCheck() {
    return Row.hash(Row.hash(number, windowMs, runRecords), forgottenThroughMs, 0);
  }
}
