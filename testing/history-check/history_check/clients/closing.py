"""What the cluster said after the load had stopped and every node had been restarted."""

from ..backups.jobs import Name, name_of
from ..features.book import METER
from ..history import Attempt, Json


class Closing:
    def __init__(self, attempts: list[Attempt]) -> None:
        asked = [it for it in attempts if it.closing and it.status == "ok"]
        self.lookups: dict[Name, Json] = {
            name_of(answer): answer
            for batch in asked
            for answer in batch.answer.get("answers", ())
            if answer["status"] in ("found", "not_found")
        }
        self._rows = {
            (read.request["workspace"], read.request.get("subject"), row["name"]): row
            for read in asked
            for row in read.answer.get("usage", ())
        }

    def billed(self, name: Name, meter: str = METER) -> int:
        return int(self.lookups.get(name, {}).get("billed", {}).get(meter, 0))

    def taken(self, workspace: str, limit: str = METER, subject: str | None = None) -> int | None:
        """With what is held, since every hold has run out."""
        row = self._rows.get((workspace, subject, limit))
        return row["used"] + row.get("overage", 0) + row["held"] if row else None
