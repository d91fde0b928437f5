"""Changes one limit, one change at a time, and keeps it near its last drop."""

import random
import time

from ..history import Json
from .caller import Caller
from .workspaces import REPLACEMENTS, Limit, Workspace


class Steward:
    def __init__(
        self, seed: int, caller: Caller, workspace: Workspace, limit: Limit, anchor: str
    ) -> None:
        self._caller = caller
        self._limit = limit
        self._largest_amount = workspace.largest_amount
        self._stride = workspace.largest_amount * 15
        self._path: Json = {"workspace": workspace.name, "name": limit.name}
        self._anchor = anchor
        self._definition = self._path | limit.definition(anchor)
        self._random = random.Random(f"{seed}/{workspace.name}/{limit.name}")
        self._keys = 0
        self._earlier: list[tuple[str, Json]] = []

    def step(self) -> None:
        time.sleep(self._random.uniform(0.1, 0.8))
        change = self._random.choice(self._limit.changes)
        usage = self._caller.insist("usage", {"workspace": self._path["workspace"]}).answer
        (row,) = (row for row in usage["usage"] if row["name"] == self._limit.name)
        if change in ("grant", "raise") and row["remaining"] > self._largest_amount:
            return  # However slow the callers are, they get to the end of the budget.
        # Half of the changes cover the debt too, or a limit in debt would never allow again.
        debt = self._random.choice((0, row["overage"]))
        if change == "grant":
            amount = debt + self._random.randint(1, self._stride)
            self._change("grant", self._path | {"amount": amount})
        else:
            self._resize(change, row, debt)
        if self._earlier and self._random.random() < 0.3:
            # As a copy that was held up in the network would: it must change nothing.
            self._caller.send(*self._random.choice(self._earlier[-10:]))
        if self._earlier and self._random.random() < 0.1:
            self._reuse_key(*self._random.choice(self._earlier))

    def _reuse_key(self, op: str, request: Json) -> None:
        if op == "grant":
            self._caller.send(op, request | {"amount": request["amount"] + 1})
        elif op == "put" and self._random.random() < 0.3:
            self._caller.send("delete", self._path | {"key": request["key"]})
        else:
            size = request.get("limit", 0) + 1
            self._caller.send("put", self._definition | {"key": request["key"], "limit": size})

    def _resize(self, change: str, row: Json, debt: int) -> None:
        limit = self._caller.insist("get", self._path).answer
        granted = max(0, row["limit"] - limit["limit"])
        step = self._random.randint(1, self._stride) * (-1 if change == "cut" else 2)
        size = max(0, row["used"] + row["held"] + debt - granted + step)
        if change == "nudge":
            size = limit["limit"]  # The smallest raise, which must lift only where a cut lands.
        elif change == "replace":
            other = self._random.choice(REPLACEMENTS).definition(self._anchor)
            self._definition = self._path | other | {"replace": True}
        put = self._definition | {"limit": size + (size == limit["limit"])}
        condition = {"if_version": limit["version"]} if self._random.random() < 0.5 else {}
        if change == "delete":
            self._change("delete", self._path | condition)
            export = {"workspace": self._path["workspace"], "include_deleted": "true"}
            self._caller.send("usage", export)
            time.sleep(self._random.choice((0.1, 0.1, 1)))
            self._change("put", put)
        else:
            self._change("put", put | condition)

    def _change(self, op: str, request: Json) -> None:
        self._keys += 1
        request = request | {"key": f"{self._limit.name}-{self._keys}"}
        self._caller.insist(op, request, first_timeout=self._random.choice((0.002, 0.3, 3)))
        self._earlier.append((op, request))
