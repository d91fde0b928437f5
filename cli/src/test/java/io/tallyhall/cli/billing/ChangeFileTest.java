package io.tallyhall.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.WorkspaceLine;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFileTest {
  private final ChangeFile reader = new ChangeFile("", null);

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        {"op": "put", "workspace": "w", "name": "t", "time": 1800000001, "limit": 50, "period": "year", "anchor": null, "replace": true, "version": 4, "status": "ok"}
        {"op": "grant", "workspace": "w", "name": "t", "time": 1800000002, "key": "g", "amount": 7, "period_start": "2027-01-01T00:00:00Z"}
        {"op": "DELETE", "workspace": "w", "name": "t", "time": "2027-01-15T08:00:03Z"}
        """,
        """
        op,workspace,name,time,limit,period,replace,version,key,amount,period_start
        put,w,t,1800000001,50,year,true,4,,,
        grant,w,t,1800000002,,,,,g,7,2027-01-01T00:00:00Z
        delete,w,t,1800000003,,,,,,,
        """
      })
  void everyKindOfChangeIsRead(String text) {
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.YEAR), 50, null, 0);
    assertThat(reader.parse("log", text))
        .map(ChangeLine.class::cast)
        .extracting(
            ChangeLine::request, ChangeLine::timeMs, ChangeLine::version, ChangeLine::periodStartMs)
        .containsExactly(
            tuple(put.replacing().omitting(Omitted.where(_ -> true)), 1_800_000_001_000L, 4L, null),
            tuple(new Request.Grant("w", "t", "g", 7), 1_800_000_002_000L, 0L, 1_798_761_600_000L),
            tuple(new Request.DeleteLimit("w", "t", null, 0), 1_800_000_003_000L, 0L, null));
  }

  @Test
  void keysPeriodsAndRevocationsAreRead() {
    String text =
        """
        {"op": "delete", "workspace": "w", "name": "t", "sent_at": 1800000001, "time": 1800000002, "key": "k", "if_version": 3}
        {"op": "period", "workspace": "w", "name": "t", "period_start": 1800000000, "period_end": 1800000060}
        {"op": "revoke", "name": "gateway", "time": 1800000003}
        """;
    var delete = new Request.DeleteLimit("w", "t", 3L, 0).withKey("k");
    assertThat(reader.parse("log", text))
        .containsExactly(
            new ChangeLine("log, line 1", delete, 1_800_000_001_000L, 1_800_000_002_000L, 0, null),
            new LoggedChange.KnownPeriod(
                "w", "t", new Period(1_800_000_000_000L, 1_800_000_060_000L)),
            new LoggedChange.Revocation("gateway", 1_800_000_003_000L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        {"op": "put_workspace", "workspace": "w", "time": 1800000001, "suspended": true, "if_limits": {"t": 3}, "key": "k", "version": 2}
        """,
        """
        op,workspace,name,time,suspended,if_limits,key,version
        put_workspace,w,,1800000001,true,"{""t"": 3}",k,2
        """
      })
  void aWorkspacesChangeMayBeLoggedWithItsIfLimits(String text) {
    var edit = new WorkspaceEdit(null, null, null, null, true);
    var sent =
        new WorkspaceChange(
            "w",
            new WorkspaceChange.Put(edit, null),
            ChangeTerms.of(0).onlyWithLimits(Map.of("t", 3L)));
    assertThat(reader.parse("log", text))
        .map(line -> ((WorkspaceLine) line).request().changeId())
        .containsExactly(sent.withKey("k").changeId());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "op": "delete"                                       | time is missing
          "op": "raise", "time": 1800000001                    | must be put, delete or grant
          "op": "grant", "time": 1800000001, "amount": 1       | key is missing
          "op": "put", "time": 1800000001, "limit": 1          | period is missing
          "op": "delete", "time": 1800000001, "zone": "UTC"    | "zone" is not one of
          "op": "delete", "time": 1800000001, "sent_at": 1800000002 | must not be after time
          "op": "period", "period_start": 1800000001, "period_end": 1800000001 | must be after period_start
          "op": "delete", "time": 1800000001, "key": "\\"k\\"" | without its quotes
          "op": "delete", "time": "1970-01-01T00:00:00Z"       | after 1970
          """)
  void aBadLineIsNamed(String fields, String cause) {
    String text = "{\"workspace\": \"w\", \"name\": \"t\", " + fields + "}";
    assertThatThrownBy(() -> reader.parse("log", text)).hasMessageContainingAll("line 1", cause);
  }
}
