"""A spool's files. None ever changes, so whoever has settled one may delete it."""

import logging
import os
import threading
import time
import uuid
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tallyhall._threads import start_daemon

REFUSED_SECONDS = 60.0
# A younger file probably has a process that will replace it. Settling it too would only add a row.
_LEFT_SECONDS = 5.0


class SpoolFolder:
    def __init__(self, path: Path) -> None:
        path.mkdir(parents=True, exist_ok=True)
        if not os.access(path, os.R_OK | os.W_OK | os.X_OK):
            raise PermissionError(f"the spool {path} cannot be written")
        self._path = path
        # The names of the files that this process has written or is settling.
        self._taken: set[str] = set()
        self._refused_at: dict[str, float] = {}
        # Each new file, with the one that it replaces.
        self._unsynced: deque[tuple[str, str | None]] = deque()
        self._syncing = threading.Lock()

    def write(self, text: str, replaces: str | None) -> str:
        """It outlasts a kill at once, and a power cut as soon as another thread has synced it."""
        draft = self._path / f"{uuid.uuid4()}.draft"
        file = draft.with_suffix(".json")
        try:
            draft.write_bytes(text.encode())
            self._taken.add(file.name)
            draft.rename(file)
        except OSError:
            self.delete(draft.name)
            self._taken.discard(file.name)
            raise
        self._unsynced.append((file.name, replaces))
        if not self._syncing.locked() and not start_daemon("tallyhall-spool", self.sync):
            self.sync()
        return file.name

    def sync(self) -> None:
        while self._unsynced and self._syncing.acquire(blocking=False):
            try:
                written = dict(self._unsynced.popleft() for _ in range(len(self._unsynced)))
                for name in written.keys() - written.values():
                    _sync(self._path / name, os.O_RDWR)
                if os.name == "posix":
                    _sync(self._path, os.O_RDONLY)
                for replaced in written.values():
                    self.delete(replaced)
            finally:
                self._syncing.release()

    def is_synced(self) -> bool:
        return not (self._unsynced or self._syncing.locked())

    def has(self, name: str) -> bool:
        return os.path.exists(self._path / name)

    def delete(self, name: str | None) -> None:
        """One that stays is settled again, which bills nothing."""
        if name:
            with suppress(OSError):
                (self._path / name).unlink()
            self._taken.discard(name)

    def refused(self, name: str) -> bool:
        """Says whether it was refused before."""
        is_repeat, self._refused_at[name] = name in self._refused_at, time.monotonic()
        self._taken.discard(name)
        return is_repeat

    def scan(self) -> Iterator[tuple[str, bytes] | None]:
        """Takes up what others have left, and refused bills again. Any other file gives None."""
        gone = set(self._refused_at)
        with suppress(OSError), os.scandir(self._path) as entries:
            for entry in entries:
                gone.discard(entry.name)
                yield self._take(entry)
            for name in gone:
                del self._refused_at[name]

    def _take(self, entry: os.DirEntry[str]) -> tuple[str, bytes] | None:
        name = entry.name
        rests = time.monotonic() - self._refused_at.get(name, -REFUSED_SECONDS)
        if name.endswith(".json") and name not in self._taken and rests >= REFUSED_SECONDS:
            with suppress(OSError):
                if time.time() - entry.stat().st_mtime > _LEFT_SECONDS:
                    # Other clients write UTF-8, whatever this one's locale is.
                    text = Path(entry).read_bytes()
                    self._taken.add(name)
                    return name, text
        return None


def _sync(path: Path, mode: int) -> None:
    try:
        descriptor = os.open(path, mode)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except FileNotFoundError:
        pass
    except OSError as error:
        logging.getLogger("tallyhall").error("%s may not outlast a power cut: %r", path, error)
