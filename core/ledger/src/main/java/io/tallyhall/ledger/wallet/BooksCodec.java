package io.tallyhall.ledger.wallet;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A wallet as bytes. Tabs and spans name their sources by serial number. */
final class BooksCodec {
  private final Supplier<ByteReader> pieces;
  private final Map<Long, Source> bySerial = new HashMap<>();

  BooksCodec(Supplier<ByteReader> pieces) {
    this.pieces = pieces;
  }

  static void write(Books books, Supplier<ByteWriter> pieces) {
    pieces.get().varint(books.lastSerial).varint(books.spanNumber).varint(books.sources.size());
    books.sources.forEach(source -> writeSource(source, pieces.get()));
    pieces.get().varint(books.tabs.size());
    books.tabs.forEach(tab -> writeTab(tab, pieces));
  }

  Books read() {
    ByteReader in = pieces.get();
    Books books = new Books();
    books.lastSerial = in.varint();
    books.spanNumber = in.varint();
    readEach(in, piece -> books.sources.add(readSource(piece)));
    books.sources.sort(null);
    readEach(pieces.get(), piece -> books.tabs.add(readTab(piece)));
    return books;
  }

  private void readEach(ByteReader count, Consumer<ByteReader> readOne) {
    for (int left = count.upTo(Integer.MAX_VALUE); left > 0; left--) {
      readOne.accept(pieces.get());
    }
  }

  private static void writeSource(Source source, ByteWriter out) {
    out.varint(source.serial).u8(source.kind.ordinal()).string(source.key);
    out.varint(source.expiresAtMs).varint(source.grantedInMs).varint(source.family);
    out.varint(source.amount).varint(source.left).varint(source.fromSpan).varint(source.untilSpan);
    out.varint(source.takenBack - Source.NOT_TAKEN_BACK);
    out.varint(source.rollsUpTo)
        .varint(source.rollsAtMost)
        .varint(source.lapsed)
        .varint(source.rolled)
        .varint(source.takenOver)
        .varint(source.idleSerial);
  }

  private Source readSource(ByteReader in) {
    var source = new Source(in.varint(), in.oneOf(Source.Kind.values()), in.string(), in.varint());
    source.grantedInMs = in.varint();
    source.family = in.varint();
    source.amount = in.varint();
    source.left = in.varint();
    source.fromSpan = in.varint();
    source.untilSpan = in.varint();
    source.takenBack = in.varint() + Source.NOT_TAKEN_BACK;
    source.rollsUpTo = in.varint();
    source.rollsAtMost = in.varint();
    source.lapsed = in.varint();
    source.rolled = in.varint();
    source.takenOver = in.varint();
    source.idleSerial = in.varint();
    if (bySerial.put(source.serial, source) != null) {
      throw new MalformedException("a wallet has two sources numbered " + source.serial);
    }
    return source;
  }

  private static void writeTab(Tab tab, Supplier<ByteWriter> pieces) {
    ByteWriter out = pieces.get();
    out.varint(tab.key.limit()).varint(tab.key.periodEndMs()).varint(tab.startMs).bool(tab.soft);
    out.varint(tab.firstSpan).varint(tab.size.serial).u8(tab.stage.ordinal()).varint(tab.family);
    out.varint(tab.rollover).varint(tab.refunded).varint(tab.awaitedHolds).varint(tab.awaitedBelow);
    writeParts(tab.reach, out.bool(tab.readsItsReach).varint(tab.takenForHolds));
    out.varint(tab.spans.size());
    tab.spans.forEach(span -> writeSpan(span, pieces.get()));
  }

  private Tab readTab(ByteReader in) {
    var key = new CounterKey(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint());
    Tab tab = new Tab(key, in.varint(), in.bool(), in.varint(), namedSource(in));
    tab.stage = in.oneOf(Tab.Stage.values());
    tab.family = in.varint();
    tab.rollover = in.varint();
    tab.refunded = in.varint();
    tab.awaitedHolds = in.varint();
    tab.awaitedBelow = in.varint();
    tab.readsItsReach = in.bool();
    tab.takenForHolds = in.varint();
    readInto(tab.reach, in);
    readEach(in, piece -> tab.spans.add(readSpan(tab, piece)));
    return tab;
  }

  private static void writeSpan(Span span, ByteWriter out) {
    out.varint(span.number).varint(span.work()).varint(span.held()).varint(span.holds());
    writeParts(span.parts, out.varint(span.paid()));
  }

  private Span readSpan(Tab tab, ByteReader in) {
    Span span = new Span(tab, in.varint());
    span.add(Usage.read(in));
    span.addPaid(in.varint());
    readInto(span.parts, in);
    return span;
  }

  private static void writeParts(Parts parts, ByteWriter out) {
    out.list(parts.sources(), (source, to) -> to.varint(source.serial).varint(parts.of(source)));
  }

  private void readInto(Parts parts, ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      parts.set(namedSource(in), in.varint());
    }
  }

  private Source namedSource(ByteReader in) {
    long serial = in.varint();
    Source source = bySerial.get(serial);
    if (source == null) {
      throw new MalformedException("a wallet has no source numbered " + serial);
    }
    return source;
  }
}
