"""A client of a local cluster's admin API."""

import contextlib
import http.client
import json
import uuid
from typing import Any

from cluster import Cluster, CommandError
from locks_and_keys import config, context, split


class Api:
    """Calls one host, with the key `admin`, `control`, `monitor` or `host-h1`."""

    def __init__(self, c: Cluster, host: str, key: str = "control") -> None:
        certs = c.dir / "certs"
        self.tls = context([certs / "ca.crt", certs / f"{key}.crt", certs / f"{key}.key"])
        self.host, self.port = split(config(c)["hosts"][host]["admin"])

    def ask(
        self, method: str, path: str, body: object = None, timeout: float = 100
    ) -> tuple[int, Any]:
        """Returns the status, and the document or text."""
        link = http.client.HTTPSConnection(self.host, self.port, context=self.tls, timeout=timeout)
        with contextlib.closing(link):
            link.request(method, path, None if body is None else json.dumps(body))
            answer = link.getresponse()
            text = answer.read().decode()
        try:
            return answer.status, json.loads(text)
        except ValueError:
            return answer.status, text

    def op(self, command: str, wait: str = "90s", **fields: Any) -> tuple[int, Any]:
        return self.ask(
            "PUT", f"/v1/operations/{uuid.uuid4()}?wait={wait}", {"command": command, **fields}
        )

    def do(self, command: str, **fields: Any) -> Any:
        """Returns the operation's result, or raises."""
        status, answer = self.op(command, **{"timeout": "60s", **fields})
        if status != 200:
            raise CommandError(f"{command} {fields}: {status} {answer}")
        return answer["result"]
