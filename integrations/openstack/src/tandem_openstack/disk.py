"""What a cloud's requests mean for one disk. journal/openstack.md has the reasoning."""

import contextlib
import logging
import math
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from .api import Api, Deadline, Json, TandemError

LOG = logging.getLogger(__name__)

JOB_PREFIX = "cinder-"
# A host that cannot read etcd in this time is passed over.
SHOW_SECONDS = 10
# Undoing a failed migration gets this long, even once the call's own time is up.
UNDO_SECONDS = 5
# A checkpoint expires after six hours, so a longer drain must renew it.
RENEW_SECONDS = 3600
# While other copies have all the long waits, a copy waits for this long, and then rests.
SHORT_WAIT_SECONDS = 2
REST_SECONDS = 5
# How often a disk that is too full for a checkpoint is drained to make room.
MOST_DRAINS = 3

# Takes the named lock, or raises a TandemError at the deadline.
Lock = Callable[[str, Deadline], contextlib.AbstractContextManager[None]]


@dataclass(frozen=True)
class Attachment:
    """A server's use of the disk, as the cloud has it on record."""

    id: str
    host: str
    address: str


@contextlib.contextmanager
def tolerating(*codes: str) -> Iterator[None]:
    try:
        yield
    except TandemError as error:
        if error.code not in codes:
            raise


@dataclass(frozen=True)
class Disk:
    """A disk, which need not exist, for the length of one call from the cloud.

    It has two locks. `attaching` is held for seconds, by whatever changes who may use the disk.
    `copying` can be held for hours, by whatever needs the volume to be complete. So a guest can
    start, stop and migrate while a snapshot waits for its drain. `copying` is always taken first.
    """

    api: Api
    lock: Lock
    name: str
    deadline: Deadline

    def run(self, verb: str, **fields: object) -> Json:
        if verb != "show":
            # A volume's URI may have a password.
            shown = {key: value for key, value in fields.items() if key != "volume"}
            LOG.info("tandem disk %s %s %s", verb, self.name, shown)
        needs_array = verb in ("add", "remove", "resize") or (verb == "detach" and not fields)
        run = self.api.run_at_array if needs_array else self.api.run
        return run(f"disk {verb}", self.deadline, name=self.name, **fields)

    def attaching(self) -> contextlib.AbstractContextManager[None]:
        return self.lock(f"tandem-attaching-{self.name}", self.deadline)

    def copying(self) -> contextlib.AbstractContextManager[None]:
        return self.lock(f"tandem-copying-{self.name}", self.deadline)

    def reimaging(self) -> contextlib.AbstractContextManager[None]:
        """Take this before the other two. Unlike `attaching`, no copy needs it in order to end."""
        return self.lock(f"tandem-reimaging-{self.name}", self.deadline)

    def show(self) -> Json | None:
        """The disk as etcd has it, or None if there is no such disk."""
        while True:
            try:
                view = self.run("show", timeout=SHOW_SECONDS)
                # Without etcd a host shows only what the owner reports, which lacks the volume.
                if view["volume"]:
                    return view
            except TandemError as error:
                if error.code == "no-such-disk":
                    return None
                if error.code != "timed-out":
                    raise
            self.api.pass_over()
            why = "Tandem's hosts cannot read etcd: run `tandem status`"
            self.deadline.pause_or_raise(TandemError("etcd-unavailable", why))

    def attach(self, host: str, settings: Json) -> Json:
        """Gives the disk to a new guest, and returns its addresses. Any earlier guest loses it."""
        view = self.show()
        if view and view["attached_to"]:
            self._end_attachment(view)
        if view and any((view[name] or 0) != value for name, value in settings.items()):
            self.run("set", **settings)
        return self.run("attach", host=host)

    def begin_migration(self, host: str, users: Sequence[Attachment]) -> Json:
        """Returns the addresses at the destination, unless the guest has lost the disk.

        The guest may be at any of the `users`, so this never aborts a migration to one of those.
        """
        view, hosts = self.show(), {it.host: it for it in users}
        if view and view["migrating_to"] != host and (earlier := hosts.get(view["migrating_to"])):
            listed = ", ".join(f"{it.id} on {it.host}" for it in users)
            raise TandemError(
                "migrating",
                f"disk {self.name} is still migrating from {view['attached_to']} to {earlier.host}: "
                f"delete the attachment on the host where its server is not (it has {listed})",
            )
        sources = [it for it in users if it.host != host]
        source = next((it for it in sources if view and it.host == view["attached_to"]), None)
        if not (view and source):
            raise TandemError(
                "stale-address",
                f"attachment {sources[0].id} has lost disk {self.name} on {sources[0].host}: "
                "evacuate or cold-migrate its server, or delete the attachment if it is left over",
            )
        if view["migrating_to"] not in (None, host):
            self.run("migrate", abort=True)
        try:
            return self.run("migrate", **{"to": host, "from": source.address})
        except TandemError as error:
            if host not in hosts and error.code != "migrating":
                with contextlib.suppress(TandemError):
                    deadline = Deadline(max(self.deadline.seconds_left, UNDO_SECONDS))
                    self.api.run("disk migrate", deadline, name=self.name, abort=True)
            raise

    def disconnect(self, host: str | None, others: Sequence[Attachment]) -> None:
        """Ends a guest's access on `host`, and waits for no drain. The `others` stay on record."""
        view = self.show()
        if not (view and view["attached_to"]):
            return
        if not others:
            self._end_attachment(view)
        elif any(it.host == host for it in others):
            return
        elif view["migrating_to"] == host:
            self.run("migrate", abort=True)
        elif view["attached_to"] != host:
            return
        elif any(it.host == view["migrating_to"] for it in others):
            # Tandem waits for a silent source for as long as that keeps its lease in etcd.
            with tolerating("source-silent", "timed-out"):
                seconds = max(1, int(self.deadline.seconds_left / 2))
                self.run("migrate", finish=True, timeout=seconds)
                return
            # The cloud says that the guest has left, which a host that is down cannot confirm.
            self.run("migrate", finish=True, force=True)
        else:
            self._end_attachment(view)

    def _end_attachment(self, view: Json) -> None:
        if view["migrating_to"]:
            with tolerating("already-moved"):
                self.run("migrate", abort=True)
        # A request that a stalled host carries out late must not be a force, if that can be helped.
        with tolerating("clients-connected", "clients-unknown", "checkpoint-held"):
            self.run("detach", no_wait=True)
            return
        self.run("detach", no_wait=True, force=True)

    @contextlib.contextmanager
    def holding_still(self, on_capture: Callable[[], None]) -> Iterator[Callable[[], None]]:
        """Makes the volume an image of the disk at one instant, for a copy.

        Call the function that this gives once the volume has been read, and before anybody can use
        the copy. It fails if the volume may have changed. For a disk in use, `on_capture` is called
        as soon as the instant has passed, which is before the drain.
        """

        def release() -> None:
            self.run("checkpoint", job=job, release=True)

        with self.copying():
            view, job = self._capture()
            if not job:
                yield lambda: self._check_unused_since(view)
                return
            try:
                on_capture()
                self._put_on_array(job)
                yield release
            except Exception:
                with contextlib.suppress(TandemError):
                    release()
                raise

    def _capture(self) -> tuple[Json | None, str | None]:
        """Returns the disk once it is at rest, or else with the job of a new checkpoint."""
        drains = 0
        while (view := self._await_drain()) and view["attached_to"]:
            old_job = (view["checkpoint"] or {}).get("job") or ""
            if old_job.startswith(JOB_PREFIX):  # a crash has left it
                with tolerating("released-broken"):
                    self.run("checkpoint", job=old_job, release=True)
            job = JOB_PREFIX + uuid.uuid4().hex[:16]
            try:
                # The name is new, but a host that falls silent has the command repeated on the next.
                self.run("checkpoint", job=job, existing=True)
                return view, job
            except TandemError as error:
                if error.code == "no-checkpoint" and drains < MOST_DRAINS:
                    drains += 1
                    with self.api.long_waits:
                        self.run("drain")
                elif error.code != "nothing-to-checkpoint":
                    raise
        return view, None

    def _put_on_array(self, job: str) -> None:
        """A short wait starts the drain and renews the checkpoint, just as a long one does."""
        while True:
            with tolerating("timed-out"), self._turn_to_wait() as seconds:
                self.run("checkpoint", job=job, existing=True, to_array=True, timeout=seconds)
                return
            time.sleep(REST_SECONDS)

    @contextlib.contextmanager
    def _turn_to_wait(self) -> Iterator[int]:
        """Gives the seconds for which an operation may wait for a drain."""
        if self.api.long_waits.acquire(blocking=False):
            try:
                yield RENEW_SECONDS
            finally:
                self.api.long_waits.release()
        else:
            with self.api.short_waits:
                yield SHORT_WAIT_SECONDS

    def _check_unused_since(self, before: Json | None) -> None:
        now = self.show()
        if now and (now["attached_to"] or not before or now["epoch"] != before["epoch"]):
            why = f"disk {self.name} was attached while its volume was being copied: try again"
            raise TandemError("attached-again", why)

    def _await_drain(self) -> Json | None:
        """Returns the disk once it is attached, or its volume has everything."""
        while True:
            with self.attaching():
                view = self.show()
                if not view or view["attached_to"]:
                    return view
                if view["state"] == "detached":
                    # This checks etcd's entry against the volume, which a look does not.
                    self.run("detach")
                    return self.show()
            if view["state"] in ("lost", "stopped"):
                raise TandemError("stopped", f"disk {self.name} cannot drain: {view['detail']}")
            why = f"disk {self.name} is still draining: try again once it is detached"
            # Callers with no deadline pause in turns, which bounds how often they look.
            is_patient = math.isinf(self.deadline.seconds_left)
            with self.api.short_waits if is_patient else contextlib.nullcontext():
                self.deadline.pause_or_raise(TandemError("timed-out", why))

    def check_not_in_use(self, is_in_use: bool) -> None:
        if is_in_use:
            why = f"a server is using disk {self.name}: detach the volume first"
            raise TandemError("in-use", why)

    def remove(
        self,
        is_in_use: Callable[[], bool],
        alone: Callable[[], contextlib.AbstractContextManager[None]],
        then: Callable[[Json | None], None],
    ) -> None:
        """Drains and forgets the disk, if there is one. That leaves a plain volume.

        `alone` keeps the array's other work from the volume while the disk gives it back.
        `then` is given the disk as it was at the end, and runs before any attach or extend can.
        """
        with self.copying():
            while True:
                with self.attaching():
                    self.check_not_in_use(is_in_use())
                    view = self.show()
                    if not view:
                        then(None)
                        return
                    if view["attached_to"]:
                        self._end_attachment(view)
                    elif view["state"] == "detached":
                        with alone():
                            self.run("remove")
                            then(view)
                        return
                if (view := self._await_drain()) and view["attached_to"]:
                    why = f"disk {self.name} was attached while it drained: detach the volume first"
                    raise TandemError("attached-again", why)

    def discard(self) -> bool:
        """Forgets the disk with its dirty data. Returns whether it existed."""
        with self.copying(), self.attaching():
            if not self.show():
                return False
            self.run("remove", discard=True)
            return True
