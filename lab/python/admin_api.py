"""A client of a local cluster's admin API."""

import contextlib
import http.client
import json
import uuid
from pathlib import Path
from typing import Any, Self
from urllib.parse import quote

from cluster import Cluster, CommandError
from locks_and_keys import config, context, split


class Api:
    """Calls one host, with the key `admin`, `control`, `monitor` or `host-h1`."""

    def __init__(self, c: Cluster, host: str, key: str = "control") -> None:
        self._aim(c.dir / "certs", config(c)["hosts"][host]["admin"], key)

    @classmethod
    def at(cls, certs: Path, address: str, key: str) -> Self:
        """For a cluster that is not a local one."""
        api = cls.__new__(cls)
        api._aim(certs, address, key)
        return api

    def _aim(self, certs: Path, address: str, key: str) -> None:
        self.tls = context([certs / "ca.crt", certs / f"{key}.crt", certs / f"{key}.key"])
        self.host, self.port = split(address)

    def ask(
        self,
        method: str,
        path: str,
        body: object = None,
        timeout: float = 100,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, Any]:
        """Returns the status, and the document or text."""
        link = http.client.HTTPSConnection(self.host, self.port, context=self.tls, timeout=timeout)
        with contextlib.closing(link):
            link.request(method, path, None if body is None else json.dumps(body), headers or {})
            answer = link.getresponse()
            text = answer.read().decode()
        try:
            return answer.status, json.loads(text)
        except ValueError:
            return answer.status, text

    def op(self, command: str, wait: str = "90s", **fields: Any) -> tuple[int, Any]:
        path, body = f"/v1/operations/{uuid.uuid4()}?wait={wait}", {"command": command, **fields}
        return self.ask("PUT", path, body, headers=self.condition(command, fields.get("name")))

    def condition(self, command: str, name: str | list[str] | None) -> dict[str, str]:
        """The header that names the present version of what a command is about."""
        if not name:
            return {}
        names = name if isinstance(name, str) else ",".join(name)
        status, answer = self.ask("GET", f"/v1/versions/{command.split()[0]}s/{quote(names)}")
        return {"If-Match": answer["etag"]} if status == 200 else {}

    def do(self, command: str, **fields: Any) -> Any:
        """Returns the operation's result, or raises."""
        status, answer = self.op(command, **{"timeout": "60s", **fields})
        if status != 200:
            raise CommandError(f"{command} {fields}: {status} {answer}")
        return answer["result"]
