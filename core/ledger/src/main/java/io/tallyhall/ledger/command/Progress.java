package io.tallyhall.ledger.command;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Cost;

/**
 * What a hold keeps once it has a report. From cluster format 6.
 *
 * @param reserved what its reserve asked for, before any growth
 * @param totals the highest that were reported, none of which is billed yet
 */
public record Progress(Cost reserved, Cost totals) {
  void write(ByteWriter out) {
    reserved.write(out);
    totals.write(out);
  }

  static Progress read(ByteReader in) {
    return new Progress(Cost.read(in), Cost.read(in));
  }
}
