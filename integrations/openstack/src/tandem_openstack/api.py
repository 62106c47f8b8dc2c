"""A client of `/v1/operations`, which any Tandem host serves. See docs/api.md."""

import contextlib
import http.client
import json
import logging
import math
import ssl
import threading
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote

LOG = logging.getLogger(__name__)

Json = dict[str, Any]

# How long a host has to answer, beyond what it was asked to wait, before the next is tried.
ANSWER_SECONDS = 4
# How long each request waits for the operation's end.
WAIT_SECONDS = 4
# A command with no deadline gives up once no host has answered for this long.
SILENCE_SECONDS = 600
# How long the first host has for a command that it cannot do without reaching the array itself.
ARRAY_SECONDS = 15
PAUSE_SECONDS = 0.5
# How many of a host's 128 operations a back end's waits of one kind may take.
WAITS_AT_ONCE = 8
# These do no harm if they are carried out late, so they name no version.
HARMLESS = ("disk show", "disk list", "disk drain", "host list")


class TandemError(Exception):
    """A command has failed. `code` is one of those in docs/scripting.md."""

    def __init__(self, code: str, message: str, address: str | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.address = address  # of the host that answered so, if one did


class Deadline:
    """The time by which a call must have ended. With no argument there is none."""

    def __init__(self, seconds: float = math.inf) -> None:
        self._end = time.monotonic() + seconds

    @property
    def seconds_left(self) -> float:
        return self._end - time.monotonic()

    def pause_or_raise(self, error: TandemError) -> None:
        """Pauses before another try, or raises `error` if there is no time for one."""
        if self.seconds_left < PAUSE_SECONDS:
            raise error
        time.sleep(PAUSE_SECONDS)


class _Unavailable(Exception):
    """The host answers, but is busy or stopping, or has restarted and forgotten the operation."""


_NO_ANSWER = (OSError, http.client.HTTPException, _Unavailable)


@dataclass
class _Operation:
    """One attempt at a command, on one host."""

    address: str
    tls: ssl.SSLContext
    id: uuid.UUID
    was_sent: bool = False

    def _connection(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.address, context=self.tls, timeout=ANSWER_SECONDS)

    def _condition(self, body: Json) -> dict[str, str]:
        """The header that keeps a stalled host from applying `body` to a later state."""
        if body["command"] in HARMLESS or "name" not in body:
            return {}
        kind, name = body["command"].split()[0], body["name"]
        names = quote(name if isinstance(name, str) else ",".join(name), safe=",")
        with contextlib.closing(self._connection()) as connection:
            connection.request("GET", f"/v1/versions/{kind}s/{names}")
            response = connection.getresponse()
            answer = json.load(response)
        if response.status == http.HTTPStatus.OK:
            return {"If-Match": answer["etag"]}
        if answer["code"] == "unavailable":
            raise _Unavailable(answer["message"])
        # 0.5.0 has no versions. Any other cause fails the command too, which then names it.
        return {}

    def ask(self, method: str, body: Json | None = None) -> Json:
        headers, connection = self._condition(body) if body else {}, self._connection()
        query = "" if method == "DELETE" else f"?wait={WAIT_SECONDS}s"
        with contextlib.closing(connection):
            connection.connect()
            connection.sock.settimeout(WAIT_SECONDS + ANSWER_SECONDS)
            self.was_sent = True
            content = json.dumps(body) if body else None
            connection.request(method, f"/v1/operations/{self.id}{query}", content, headers)
            answer: Json = json.load(connection.getresponse())
        problem = answer["error"] if "state" in answer else answer
        if not problem:
            return answer
        if problem["code"] in ("unavailable", "no-such-operation"):
            raise _Unavailable(problem["message"])
        raise TandemError(problem["code"], problem["message"], self.address)

    def cancel(self) -> None:
        """An operation that was given up on must not act after the disk's next command."""
        if self.was_sent:
            with contextlib.suppress(TandemError, *_NO_ANSWER):
                self.ask("DELETE")


class Api:
    """Carries out commands on whichever of some hosts answers, with a control plane's key."""

    def __init__(self, addresses: Sequence[str], certs: Path) -> None:
        self._addresses = list(addresses)
        self._certs = certs
        # Any number of requests may wait for drains, and must leave the hosts free for attaches.
        # A request holds one of these for an operation that may take hours, or for a short look.
        self.long_waits = threading.Semaphore(WAITS_AT_ONCE)
        self.short_waits = threading.Semaphore(WAITS_AT_ONCE)

    def run(self, command: str, deadline: Deadline, **fields: object) -> Json:
        """Returns the command's result. If its host falls silent, it is sent to the next."""
        tls, silence, rejected = self._load_keys(), Deadline(SILENCE_SECONDS), set()
        while True:
            operation = _Operation(self._addresses[0], tls, uuid.uuid4())
            body = {"command": command, **fields}
            if math.isfinite(deadline.seconds_left):
                body.setdefault("timeout", max(1, int(deadline.seconds_left)))
            try:
                answer = operation.ask("PUT", body)
                while answer["state"] == "running":
                    silence = Deadline(SILENCE_SECONDS)
                    LOG.debug("%s %s: %s", command, fields.get("name"), answer["progress"])
                    answer = operation.ask("GET")
                return dict(answer["result"])
            except TandemError as error:
                if error.code != "changed":
                    raise
                deadline.pause_or_raise(error)
            except _NO_ANSWER as cause:
                why = f"Tandem's host at {operation.address} did not carry out `{command}`: {cause}"
                LOG.warning(why)
                operation.cancel()
                self.pass_over(operation.address)
                if isinstance(cause, ssl.SSLError) and cause.errno == ssl.SSL_ERROR_SSL:
                    rejected.add(operation.address)
                if rejected == set(self._addresses):
                    raise TandemError("tls", f"{why}. Check the keys in {self._certs}") from cause
                sooner = min(deadline, silence, key=lambda it: it.seconds_left)
                sooner.pause_or_raise(TandemError("silent", why))

    def run_at_array(self, command: str, deadline: Deadline, **fields: object) -> Json:
        """Like `run`, for a command whose host must reach the array. It finds a host that does.

        Each timeout doubles the next, in case the command is only slow.
        """
        seconds, refused = ARRAY_SECONDS, set()
        while True:
            timeout = max(1, int(min(seconds, deadline.seconds_left)))
            try:
                return self.run(command, deadline, timeout=timeout, **fields)
            except TandemError as error:
                if error.code == "timed-out":
                    seconds *= 2
                elif error.code == "volume" and error.address not in refused:
                    refused.add(error.address)
                else:
                    raise
                LOG.warning("Tandem's host at %s failed `%s`: %s", error.address, command, error)
                self.pass_over(error.address)
                deadline.pause_or_raise(error)

    def pass_over(self, address: str | None = None) -> None:
        """Asks this host last from now on. The default is the one that is asked first."""
        last = address or self._addresses[0]
        self._addresses = sorted(self._addresses, key=lambda it: it == last)

    def _load_keys(self) -> ssl.SSLContext:
        """The files are read for each command, so a renewed key needs no restart."""
        try:
            tls = ssl.create_default_context(cafile=self._certs / "ca.crt")
            tls.load_cert_chain(self._certs / "control.crt", self._certs / "control.key")
        except OSError as error:
            files = f"ca.crt, control.crt and control.key in {self._certs}"
            raise TandemError("tls", f"cannot load {files}: {error}") from error
        return tls
