package io.tallyhall.range.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.FeedRow;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.EndedHold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.LineItem;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.rules.RecordLife;
import io.tallyhall.ledger.state.Accounts;
import io.tallyhall.storage.RecordPages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns itemised records into the feed's rows. */
final class FeedRows {
  private record Names(String workspace, LimitSet limitSet) {}

  private final List<RecordPages.Found> records;
  private final @Nullable String only;

  /** By the workspace's hash. Accounts may be read only on the decision thread. */
  private final Map<Long, List<Names>> names = new HashMap<>();

  private final List<Long> purgedTimesMs = new ArrayList<>();

  /** {@code only} is the one workspace that is wanted, if any: another may share its hash. */
  FeedRows(List<RecordPages.Found> records, Accounts accounts, @Nullable String only) {
    this.records = records;
    this.only = only;
    Position previous = null;
    for (RecordPages.Found record : records) {
      if (previous == null || previous.workspace() != record.position().workspace()) {
        previous = record.position();
        names.put(
            previous.workspace(),
            accounts.sharingHash(previous).stream()
                .map(account -> new Names(account.name(), account.limitSet()))
                .toList());
      }
    }
  }

  /** On any thread. A record that a restore has stored twice makes one row. */
  List<FeedRow> decode() {
    List<FeedRow> rows = new ArrayList<>(records.size());
    String lastId = "";
    for (RecordPages.Found found : records) {
      ByteReader in = new ByteReader(found.payload());
      Details details = requireNonNull(Details.ofRecord(in));
      LineItem item = requireNonNull(details.item());
      KeyRecord record = KeyRecord.read(found.endedAtMs(), in);
      Cost cost = record instanceof KeyRecord.Refund refund ? refund.cost() : record.billed();
      String id = idOf(namingPosition(found.position(), record), record.decidedAtMs());
      if (id.equals(lastId)) {
        continue;
      }
      lastId = id;
      String key = new String(item.key(), UTF_8);
      Names its = namesOf(Details.across(details, found.position()), key);
      if (its == null || RecordLife.hasEnded(record, its.limitSet)) {
        purgedTimesMs.add(found.endedAtMs());
      } else if (cost != null && (only == null || only.equals(its.workspace))) {
        rows.add(
            new FeedRow(
                id,
                record instanceof KeyRecord.Refund ? FeedRow.Type.REFUNDED : FeedRow.Type.BILLED,
                its.workspace,
                key,
                its.limitSet.amountsOf(cost),
                record.decidedAtMs(),
                details.party().subject(),
                details.party().member(),
                item.labels()));
      }
    }
    return rows;
  }

  /** After {@link #decode}. A purge can end a row hours before its file expires. */
  boolean hasPurgedRowBetween(long fromMs, long beforeMs) {
    return purgedTimesMs.stream().anyMatch(timeMs -> fromMs <= timeMs && timeMs < beforeMs);
  }

  /**
   * Readers store it, so it must never change. The time tells a forgotten key from its next use.
   */
  private static String idOf(Position position, long decidedAtMs) {
    ByteWriter id = new ByteWriter(2 * Long.BYTES);
    id.fixed64(position.keyHigh() + decidedAtMs * 0x9e3779b97f4a7c15L).fixed64(position.keyLow());
    return HexFormat.of().formatHex(id.array());
  }

  /**
   * Where a late report or a refund lies depends on when its hold began, which a restore may not
   * know. So a late report is named as a commit of its time would be, unless that could be taken.
   */
  private static Position namingPosition(Position stored, KeyRecord record) {
    Position key = record.keyFrom(stored);
    return switch (record) {
      case KeyRecord.Addition(long atMs, EndedHold.Link link, _, _)
          when link.previousAtMs() != 0 && link.previousAtMs() < atMs ->
          key;
      case KeyRecord.Refund refund when refund.isNamedByItsKey() ->
          new Position(key.workspace(), key.keyHigh(), ~key.keyLow());
      default -> stored;
    };
  }

  /** Null if the workspace has been forgotten. Of two with one hash, the key's hash tells. */
  private @Nullable Names namesOf(Position position, String key) {
    List<Names> sharing = requireNonNull(names.get(position.workspace()));
    for (Names each : sharing) {
      if (sharing.size() == 1 || Position.of(each.workspace, key).keyHigh() == position.keyHigh()) {
        return each;
      }
    }
    return null;
  }
}
