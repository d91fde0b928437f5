package io.tallyhall.storage.records;

/** A block that a worker could not read, or that failed its checksum. */
record BadBlock(RecordFile file, int block) {}
