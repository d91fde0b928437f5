package io.tallyhall.ledger.wallet;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A wallet as bytes. Periods and spans name their sources by serial number. */
final class WalletCodec {
  /** Set in the stored serial number, so that a wallet of cluster format 7 keeps its bytes. */
  private static final long RECEIPTS_FOLLOW = 1L << 62;

  /** Likewise for the fields of cluster format 9. */
  private static final long HAS_FORMAT_9 = 1L << 61;

  private final Supplier<ByteReader> pieces;
  private boolean hasFormat9;
  private final Map<Long, Source> bySerial = new HashMap<>();

  WalletCodec(Supplier<ByteReader> pieces) {
    this.pieces = pieces;
  }

  static void write(WalletState state, Supplier<ByteWriter> pieces) {
    boolean hasFormat9 = state.usesFormat9;
    long flags =
        (state.nextReceipt == null ? 0 : RECEIPTS_FOLLOW) | (hasFormat9 ? HAS_FORMAT_9 : 0);
    ByteWriter out = pieces.get().varint(state.lastSerial | flags).varint(state.spanNumber);
    if (hasFormat9) {
      out.varint(state.endings).varint(state.foldedBelow).varint(state.foldedAtSerial);
    }
    out.varint(state.sources.size());
    state.sources.forEach(source -> writeSource(source, hasFormat9, pieces.get()));
    pieces.get().varint(state.periods.size());
    state.periods.forEach(period -> writePeriod(period, hasFormat9, pieces));
    if (state.nextReceipt != null) {
      state.nextReceipt.write(pieces.get());
      state.periods.forEach(period -> period.receipt.write(pieces.get()));
    }
  }

  WalletState read() {
    ByteReader in = pieces.get();
    WalletState state = new WalletState();
    long head = in.varint();
    state.lastSerial = head & ~(RECEIPTS_FOLLOW | HAS_FORMAT_9);
    state.spanNumber = in.varint();
    hasFormat9 = (head & HAS_FORMAT_9) != 0;
    state.usesFormat9 = hasFormat9;
    if (hasFormat9) {
      state.endings = in.varint();
      state.foldedBelow = in.varint();
      state.foldedAtSerial = in.varint();
    }
    readEach(in, piece -> readSource(state.sources, piece));
    readEach(pieces.get(), piece -> state.periods.add(readPeriod(piece)));
    if ((head & RECEIPTS_FOLLOW) != 0) {
      state.nextReceipt = Receipt.read(pieces.get());
      state.periods.forEach(period -> period.receipt = Receipt.read(pieces.get()));
    }
    return state;
  }

  private void readEach(ByteReader count, Consumer<ByteReader> readOne) {
    for (int left = count.upTo(Integer.MAX_VALUE); left > 0; left--) {
      readOne.accept(pieces.get());
    }
  }

  private static void writeSource(Source source, boolean hasFormat9, ByteWriter out) {
    out.varint(source.serial).u8(source.kind.ordinal()).string(source.key);
    out.varint(source.expiresAtMs).varint(source.grantedInMs).varint(source.family());
    out.varint(source.amount)
        .varint(source.left())
        .varint(source.fromSpan)
        .varint(source.untilSpan());
    out.varint(source.takenBack - Source.NOT_TAKEN_BACK);
    out.varint(source.rollsUpTo)
        .varint(source.rollsAtMost)
        .varint(source.lapsed)
        .varint(source.rolled)
        .varint(source.takenOver)
        .varint(source.idleSerial);
    if (hasFormat9) {
      out.varint(source.ending).bool(source.expiredFirst);
    }
  }

  private void readSource(Sources sources, ByteReader in) {
    Source source =
        sources.add(in.varint(), in.oneOf(Source.Kind.values()), in.string(), in.varint());
    source.grantedInMs = in.varint();
    source.setFamily(in.varint());
    source.amount = in.varint();
    source.addLeft(in.varint());
    source.fromSpan = in.varint();
    source.endAt(in.varint());
    source.takenBack = in.varint() + Source.NOT_TAKEN_BACK;
    source.rollsUpTo = in.varint();
    source.rollsAtMost = in.varint();
    source.lapsed = in.varint();
    source.rolled = in.varint();
    source.takenOver = in.varint();
    source.idleSerial = in.varint();
    source.ending = hasFormat9 ? in.varint() : 0;
    source.expiredFirst = hasFormat9 && in.bool();
    if (bySerial.put(source.serial, source) != null) {
      throw new MalformedException("a wallet has two sources numbered " + source.serial);
    }
  }

  private static void writePeriod(
      PeriodSpending period, boolean hasFormat9, Supplier<ByteWriter> pieces) {
    ByteWriter out = pieces.get();
    out.varint(period.key.limit())
        .varint(period.key.periodEndMs())
        .varint(period.startMs)
        .bool(period.soft);
    out.varint(period.firstSpan)
        .varint(period.size.serial)
        .u8(period.stage.ordinal())
        .varint(period.family);
    out.varint(period.rollover)
        .varint(period.refunded)
        .varint(period.awaitedHolds)
        .varint(period.awaitedBelow);
    writeParts(period.reach, out.bool(period.readsItsReach).varint(period.takenForHolds));
    out.varint(period.spans.size());
    period.spans.forEach(span -> writeSpan(span, hasFormat9, pieces));
  }

  private PeriodSpending readPeriod(ByteReader in) {
    var key = new CounterKey(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint());
    PeriodSpending period =
        new PeriodSpending(key, in.varint(), in.bool(), in.varint(), namedSource(in));
    period.stage = in.oneOf(PeriodSpending.Stage.values());
    period.family = in.varint();
    period.rollover = in.varint();
    period.refunded = in.varint();
    period.awaitedHolds = in.varint();
    period.awaitedBelow = in.varint();
    period.readsItsReach = in.bool();
    period.takenForHolds = in.varint();
    readParts(in, period.reach::set);
    readEach(in, piece -> readSpan(period, piece));
    return period;
  }

  private static void writeSpan(Span span, boolean hasFormat9, Supplier<ByteWriter> pieces) {
    ByteWriter out = pieces.get();
    out.varint(span.number).varint(span.work()).varint(span.held()).varint(span.holds());
    writeParts(span.parts, out.varint(span.paid()));
    LateUse late = span.late();
    if (hasFormat9) {
      out.bool(late != null);
    }
    if (late != null) {
      late.write(pieces);
    }
  }

  private void readSpan(PeriodSpending period, ByteReader in) {
    Span span = period.addSpan(in.varint());
    span.add(Usage.read(in));
    span.addPaid(in.varint());
    readParts(in, span::setPart);
    if (hasFormat9 && in.bool()) {
      span.setLate(LateUse.read(pieces));
    }
  }

  private static void writeParts(Parts parts, ByteWriter out) {
    out.list(parts.sources(), (source, to) -> to.varint(source.serial).varint(parts.of(source)));
  }

  private void readParts(ByteReader in, BiConsumer<Source, Long> set) {
    for (int left = in.count(); left > 0; left--) {
      set.accept(namedSource(in), in.varint());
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
