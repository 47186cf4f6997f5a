from __future__ import annotations

import json
import os
from dataclasses import dataclass
from http.cookiejar import CookieJar
from pathlib import Path
from urllib.parse import quote

import httpx

from ._proxy import Proxy
from ._transport import AsyncTransport, Transport

# The SDK's own default. httpx's 5 s would end most answers that are not streamed.
_TIMEOUT = 600.0
_BASE_URL = "http://blindlot.invalid/v1"


@dataclass(frozen=True)
class Checkpoint:
    """One state of the public log."""

    size: int
    root: str


@dataclass(frozen=True)
class Details:
    """Where a question went, and what the client had verified when it sealed it."""

    seat: int
    live_seats: int
    """How many seats it was drawn from."""
    measurement: str
    """The digest of the seat's software, in hex."""
    checkpoint: Checkpoint
    draws: int
    attempts: int
    receipt: str
    """JSON, which `blindlot verify` checks offline."""
    pool: str = ""
    """The name of the seat's pool, which is empty if the fleet names none."""
    hardware: str = ""
    """The kind of chip whose report was checked, which is empty if the trust root demands none."""
    timing: str = ""
    """Where the call spent its time until its answer began, in the form of the header Server-Timing."""
    linger_refused: bool = False
    """There was no room to wait for a sleeping app, or to keep a named answer."""


def chat_headers(name: str) -> dict[str, str]:
    """Return the `extra_headers` that name a request's chat. All of a chat's turns go to one node.

    The name may be any text, and never leaves this machine.
    """
    return {"Blindlot-Chat": _quoted(name)}


def answer_headers(name: str) -> dict[str, str]:
    """Return the `extra_headers` that name a request's answer, which then outlives the call and this process.

    The same request under the same name reads the same answer from its start, until ten minutes after its end.
    """
    return {"Blindlot-Answer": _quoted(name)}


def _quoted(name: object) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a name must be a str, and not {type(name).__name__}")
    return quote(name, safe="", errors="surrogatepass")


class _NoCookies(CookieJar):
    """Spares httpx its search of each response for cookies, of which the Go client passes on none."""

    def extract_cookies(self, response: object, request: object) -> None:
        pass


class Client:
    """Asks questions for one device. Threads, event loops and forked processes may share it."""

    def __init__(self, config_path: str | os.PathLike[str], state_dir: str | os.PathLike[str]) -> None:
        """Start the client, with a device.json and a private folder that is made if it is missing.

        Raises `Error` if either cannot be used. It reaches no server until it is asked to.
        """
        self._proxy = Proxy(Path(config_path).absolute(), Path(state_dir).absolute())
        self._http = self.http_client()

    def http_client(self) -> httpx.Client:
        """Return a client for `openai.OpenAI(http_client=...)`. Whatever a request's URL, it goes to the fleet."""
        return httpx.Client(
            transport=Transport(self._proxy),
            base_url=_BASE_URL,
            timeout=_TIMEOUT,
            cookies=_NoCookies(),
            trust_env=False,
        )

    def async_http_client(self) -> httpx.AsyncClient:
        """Return a client for `openai.AsyncOpenAI(http_client=...)`."""
        transport = AsyncTransport(self._proxy)
        return httpx.AsyncClient(
            transport=transport, base_url=_BASE_URL, timeout=_TIMEOUT, cookies=_NoCookies(), trust_env=False
        )

    def prepare(self) -> None:
        """Get ready for a question, so that one in the next 20 seconds takes one round trip. Returns at once."""
        self._http.post("prepare").raise_for_status()

    def details(self, request_id: str) -> Details:
        """Return what was verified for one of the last 256 answers, by its X-Request-Id, or raise `KeyError`."""
        response = self._http.get("receipts/" + quote(request_id, safe=""))
        if response.status_code == httpx.codes.NOT_FOUND:
            raise KeyError(request_id)
        found = response.raise_for_status().json()
        return Details(
            seat=found["seat"],
            live_seats=found["live_seats"],
            pool=found.get("pool", ""),
            hardware=found.get("hardware", ""),
            timing=found["timing"],
            linger_refused=found.get("linger_refused", False),
            measurement=found["measurement"],
            checkpoint=Checkpoint(found["checkpoint"]["size"], found["checkpoint"]["root"]),
            draws=found["draws"],
            attempts=found["attempts"],
            receipt=json.dumps(found["receipt"]),
        )

    def close(self) -> None:
        """Stop the client. Open answers get ten seconds to finish, and new requests fail with "canceled"."""
        self._proxy.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exc_info: object) -> None:
        self.close()
