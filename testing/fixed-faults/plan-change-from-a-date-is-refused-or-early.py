"""Right: `workspace set --plan small --from DATE` schedules a downgrade for the start of that day
where the customer's periods begin, as --anchor DATE is read in the same command; or it asks for an
instant. It neither cuts the month that is paid for, nor answers with advice about invoice windows.

CONTROL=1 gives the instants, as the usage shows them in period_end.
"""

from datetime import UTC, datetime, timedelta

from harness import instant, settle, verdict
from operator_kit import found, must
from trial_kit import CONTROL, cli, done

found([0])
for plan, size in (("big", 100_000), ("small", 1_000)):
    limits = {"calls": {"limit": size, "period": "month", "soft": True}}
    must("PUT", f"/v1/plans/{plan}", {"limits": limits})
day = datetime.now(UTC) - timedelta(days=3)
day = day.replace(day=min(max(day.day, 2), 27))
done("workspace", "set", "calendar", "--plan", "big")
zone = ["--time-zone", "America/Los_Angeles", "--anchor", day.date()]
done("workspace", "set", "west", "--plan", "big", *zone)


def downgrade(workspace):
    end = settle("GET", f"/v1/workspaces/{workspace}/usage")["usage"][0]["period_end"]
    when = end if CONTROL else end[:10]
    result = cli("workspace", "set", workspace, "--plan", "small", "--from", when)
    print(
        f"{workspace}: --from {when}: {(result.stderr or result.stdout.splitlines()[-1]).strip()}"
    )
    return end, result


_, first = downgrade("calendar")
misadvised = "window" in first.stderr
end, second = downgrade("west")
early = 0
if second.returncode == 0:
    pending = settle("GET", "/v1/workspaces/west")["pending"]
    early = (instant(end) - instant(pending["from"])) / 3600
verdict(
    f"the first of a month got advice on invoice windows: {misadvised}; "
    f"the other downgrade comes {early:g} h before the paid month ends",
    misadvised or early,
)
