package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;

/**
 * One block of an export. Each of the source's files becomes a run of chunks, and a file again.
 *
 * @param number counts an export's chunks from 0
 * @param runRecords about how many records the run has if this chunk begins it, and otherwise 0
 * @param forgottenThroughMs the source lacks older records because they expired
 * @param block empty in the one chunk of an export that has only that time to tell
 */
record ExportChunk(
    long number, long windowMs, int runRecords, long forgottenThroughMs, byte[] block) {
  private static final int VERSION = 2;

  byte[] encode() {
    ByteWriter out = new ByteWriter(block.length + 64);
    return out.u8(VERSION)
        .varint(number)
        .varint(windowMs)
        .varint(runRecords)
        .varint(forgottenThroughMs)
        .fixed64(headerCheck())
        .bytes(block)
        .toArray();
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
    ExportChunk chunk =
        new ExportChunk(number, windowMs, runRecords, forgottenThroughMs, in.bytes());
    if (check != chunk.headerCheck() || windowMs != Row.windowOf(windowMs)) {
      throw new MalformedException("a chunk of records has a damaged header");
    }
    return chunk;
  }

  private long headerCheck() {
    return Row.hash(Row.hash(number, windowMs, runRecords), forgottenThroughMs, 0);
  }
}
