package io.tallyhall.fuzz;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.platform.Zones;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import java.util.List;

/** The decoders of wire and state that take more than the bytes. */
final class IrregularDecoders {
  private static final Frames.RequestHandler IGNORE =
      new Frames.RequestHandler() {
        @Override
        public void request(long id, long timeoutMs, Request request) {}

        @Override
        public void invalid(long id, Answer answer) {}
      };

  private IrregularDecoders() {}

  static List<Decoder> all() {
    return List.of(
        new Decoder("wire.Hello.read", bytes -> Hello.read(bytes, 0, bytes.length)),
        new Decoder(
            "wire.Frames.readRequests",
            bytes -> {
              Frames.readRequests(bytes, 0, bytes.length, IGNORE);
              return bytes;
            }),
        new Decoder(
            "wire.Frames.readAnswers",
            bytes -> {
              Frames.readAnswers(bytes, 0, bytes.length, (_, _) -> {});
              return bytes;
            }),
        new Decoder(
            "ledger.command.KeyRecord.read",
            bytes -> KeyRecord.read(1_000, new ByteReader(bytes)),
            record -> Decoders.written(out -> ((KeyRecord) record).write(1_000, out))),
        image("ledger.LedgerImage.restore", 2),
        image("ledger.LedgerImage.restore, version 1", Version1.FORMAT));
  }

  private static Decoder image(String name, int format) {
    Version1 version1 = new Version1(new NodeCalendar(Zones.UTC_ONLY), () -> {});
    byte[] head = {(byte) format, 0};
    return new Decoder(
        name,
        bytes ->
            LedgerImage.restore(
                Bounds.ALL, (_, _, _, _) -> {}, version1, List.of(head, bytes).iterator()));
  }
}
