"""The checker's own calendar, on the days that are hard to get right."""

import unittest

from history_check.check.periods import Calendar
from history_check.history import seconds

CASES = (
    # period, zone, anchor, then an instant and the start and end around it
    ("hour", "Asia/Kathmandu", None, "2027-01-05T12:10Z 2027-01-05T11:15Z 2027-01-05T12:15Z"),
    ("day", "Europe/Paris", None, "2027-03-28T12:00Z 2027-03-27T23:00Z 2027-03-28T22:00Z"),
    ("week", "Pacific/Chatham", None, "2027-01-03T10:15Z 2027-01-03T10:15Z 2027-01-10T10:15Z"),
    ("year", "America/St_Johns", None, "2027-01-01T03:29Z 2026-01-01T03:30Z 2027-01-01T03:30Z"),
    ("month", "UTC", "2026-07-31T09:00Z", "2027-03-01T00:00Z 2027-02-28T09:00Z 2027-03-31T09:00Z"),
    (
        "day",
        "Europe/Paris",
        "2026-07-01T09:00+02:00",
        "2027-01-05T07:30Z 2027-01-04T08:00Z 2027-01-05T08:00Z",
    ),
)


class CalendarTest(unittest.TestCase):
    def test_periods_follow_local_time(self) -> None:
        for kind, zone, anchor, instants in CASES:
            with self.subTest(f"{kind} in {zone}"):
                put = {"period": kind, "time_zone": zone} | ({"anchor": anchor} if anchor else {})
                time, start, end = map(seconds, instants.split())
                assert Calendar.of(put).period(time) == (start, end)
