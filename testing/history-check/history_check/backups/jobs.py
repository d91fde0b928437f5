"""What the first cluster told its callers about each key."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass

from ..history import Attempt, Json

METER = "tokens"
Name = tuple[str, str]


@dataclass
class Job:
    opening: Attempt
    """The answered charge, reserve or record."""
    settling: Attempt | None = None
    """The answered commit or release."""

    @property
    def work(self) -> int:
        """What has to be billed."""
        last = self.settling or self.opening
        done = last.status == "committed" or (last.op, last.status) == ("charge", "allowed")
        return int(last.request["amounts"][METER]) if done else 0

    @property
    def decided_at(self) -> str:
        return str(self.opening.answer["decided_at"])


def name_of(message: Json) -> Name:
    return message["workspace"], message["key"]


def stand_in(name: Name) -> Name:
    """Where work is recorded if its own key has ended unbilled."""
    return name[0], "record:" + hashlib.sha256(name[1].encode()).hexdigest()


def jobs_of(attempts: Iterable[Attempt]) -> dict[Name, Job]:
    jobs: dict[Name, Job] = {}
    for attempt in attempts:
        if attempt.answered and attempt.op in ("charge", "reserve", "record"):
            jobs[name_of(attempt.request)] = Job(attempt)
        elif attempt.answered and attempt.op in ("commit", "release"):
            jobs[name_of(attempt.request)].settling = attempt
    return jobs
