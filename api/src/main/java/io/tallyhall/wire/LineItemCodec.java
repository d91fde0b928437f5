package io.tallyhall.wire;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.Labels;
import io.tallyhall.api.MeterSums;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The feed, and usage by hour and day. */
final class LineItemCodec implements FeatureCodec {
  // The tags of requests.
  private static final int READ_FEED = 46;
  private static final int READ_HISTORY = 47;

  // The tags of answers.
  private static final int FEED = 34;
  private static final int HISTORY = 35;

  private static final FeedRow.Type[] TYPES = FeedRow.Type.values();

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof ReadFeed r) {
      FeedSelection selection = r.selection();
      out.u8(READ_FEED).optional(selection.workspace(), Fields::writeString);
      out.varint(selection.part()).varint(selection.parts());
      out.optional(r.cursor(), (cursor, to) -> to.string(cursor.toText(selection)));
      out.varint(r.max()).optional(r.through(), Position::write);
    } else if (request instanceof ReadHistory r) {
      out.u8(READ_HISTORY).string(r.workspace()).u8(r.by().ordinal());
      r.position().write(out.list(r.group(), Fields::writeString));
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case READ_FEED ->
          ReadFeed.of(
                  new FeedSelection(
                      in.optional(Fields::readText),
                      in.upTo(Integer.MAX_VALUE),
                      in.upTo(Integer.MAX_VALUE)),
                  in.optional(ByteReader::string),
                  in.upTo(Integer.MAX_VALUE))
              .upTo(in.optional(Position::read));
      case READ_HISTORY ->
          new ReadHistory(
              Fields.readText(in),
              in.oneOf(ReadHistory.Step.values()),
              in.list(ByteReader::string),
              Position.read(in));
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof FeedPage a) {
      out.u8(FEED).list(a.rows(), LineItemCodec::writeRow);
      out.string(a.nextCursor()).varint(a.completeThroughMs()).bool(a.hasMore());
    } else if (answer instanceof HistoryPage a) {
      writeHistory(a, out.u8(HISTORY));
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case FEED ->
          new FeedPage(in.list(LineItemCodec::readRow), in.string(), in.varint(), in.bool());
      case HISTORY -> readHistory(in);
      default -> null;
    };
  }

  private static void writeRow(FeedRow row, ByteWriter out) {
    out.string(row.id()).u8(row.type().ordinal()).string(row.workspace()).string(row.key());
    row.amounts().write(out);
    out.varint(row.decidedAtMs()).optional(row.subject(), Fields::writeString);
    out.optional(row.member(), Fields::writeString);
    row.labels().write(out);
  }

  private static FeedRow readRow(ByteReader in) {
    return new FeedRow(
        in.string(),
        in.oneOf(TYPES),
        in.string(),
        in.string(),
        Amounts.read(in),
        in.varint(),
        in.optional(ByteReader::string),
        in.optional(ByteReader::string),
        Labels.read(in));
  }

  /** Labels and meters are written once, so that the largest history fits a frame. */
  private static void writeHistory(HistoryPage page, ByteWriter out) {
    Map<Labels, Integer> labels = new LinkedHashMap<>();
    Map<String, Integer> meters = new LinkedHashMap<>();
    ByteWriter rows = new ByteWriter().varint(page.rows().size());
    for (HistoryPage.Row row : page.rows()) {
      rows.varint(row.startMs()).varint(indexOf(row.labels(), labels)).varint(row.amounts().size());
      row.amounts().forEach((meter, amount) -> rows.varint(indexOf(meter, meters)).varint(amount));
    }
    out.list(labels.keySet(), Labels::write).list(meters.keySet(), Fields::writeString);
    out.raw(rows.array(), 0, rows.size()).varint(page.sinceMs());
    out.optional(page.next(), Position::write);
    out.varint(page.merges());
  }

  private static <T> int indexOf(T value, Map<T, Integer> indexes) {
    return indexes.computeIfAbsent(value, absent -> indexes.size());
  }

  private static HistoryPage readHistory(ByteReader in) {
    Labels[] labels = in.list(Labels::read).toArray(Labels[]::new);
    String[] meters = in.list(ByteReader::string).toArray(String[]::new);
    return new HistoryPage(
        in.list(row -> new HistoryPage.Row(row.varint(), row.oneOf(labels), readSums(meters, row))),
        in.varint(),
        in.optional(Position::read),
        in.varint());
  }

  private static Map<String, Long> readSums(String[] meters, ByteReader in) {
    MeterSums sums = new MeterSums();
    for (int left = in.count(); left > 0; left--) {
      sums.add(in.oneOf(meters), in.varint());
    }
    return sums;
  }
}
