"""Finds the files in a request that no node reads, and puts JPEG or WAV in their place.

Whatever it does not recognise stays as it is, for the Go client to clean or refuse.
"""

from __future__ import annotations

import base64
import hashlib
import json
import os
import re
import threading
from collections.abc import Callable
from typing import Any

import httpx

from . import _decoders
from ._errors import Error

Decoder = Callable[[bytes], list[bytes]]

_MAX_QUESTION = 32 << 20
_MAX_REMEMBERED = 64 << 20
# A quick hit shows that someone has sent the same file, so these keep a client's users apart, as in the Go client.
_CALLER_HEADERS = ("blindlot-chat", "authorization", "api-key", "x-api-key", "openai-organization", "openai-project")
_CALLER_FIELDS = ("user", "safety_identifier")
# A HEIC starts with three zero bytes, which are AAAA in base64.
_SIGNS = (b'"file_data"', b'"input_audio"', b";base64,AAAA", b";base64,JVBER", b"pdf;base64,")
# Readers let a byte order mark, or a web server's stray lines, come before a PDF.
_PDF = re.compile(rb"(\xef\xbb\xbf)?[\t-\r -~]{0,1024}?%PDF-")
_HEIC = re.compile(rb".{4}ftyp(.{4}){0,12}?he(ic|ix|im|is)", re.DOTALL)
_WAV_OR_MP3 = re.compile(rb"RIFF|ID3|\xff[\xe2-\xe7\xf2-\xf7\xfa-\xff]")
_AAC_OR_FLAC = re.compile(rb"fLaC|\xff[\xf0\xf1\xf8\xf9]")


class _Memory:
    """The latest conversions. A chat sends its files again in each turn."""

    def __init__(self) -> None:
        self.reset()
        os.register_at_fork(after_in_child=self.reset)

    def reset(self) -> None:
        self._lock = threading.Lock()  # PDFium too needs it, since only one thread may use that
        self._results: dict[tuple[object, ...], list[bytes]] = {}

    def convert(self, decode: Decoder, file: bytes, caller: str) -> list[bytes]:
        key = (decode, caller, hashlib.sha256(file).digest())
        with self._lock:
            result = self._results[key] = self._results.pop(key, []) or _run(decode, file)
            size = sum(len(one) for kept in self._results.values() for one in kept)
            while size > _MAX_REMEMBERED:
                size -= sum(map(len, self._results.pop(next(iter(self._results)))))
            return result


_memory = _Memory()


def _run(decode: Decoder, file: bytes) -> list[bytes]:
    try:
        return decode(file)
    except Error:
        raise
    except ImportError as e:
        raise Error("rejected", 'PDF, HEIC and most recordings need the extra "media" of the package blindlot') from e
    except Exception as e:  # Each library has errors of its own, whose words may quote the file.
        raise Error("rejected", "a file is damaged, or in a format that cannot be converted") from e


def _field(value: object, name: str) -> object:
    return value.get(name) if isinstance(value, dict) else None


def _bytes_of(inline: object) -> bytes:
    """Return the bytes of base64 or of a data: URL, and none for anything else."""
    try:
        digits = "".join(inline.rpartition(";base64,")[2].split()).rstrip("=") if isinstance(inline, str) else ""
        return base64.b64decode(digits + "=" * (-len(digits) % 4), altchars=b"-_", validate=True)
    except ValueError:
        return b""


def _sound_to_convert(file: bytes) -> bytes:
    """Return a recording without the ID3 tags before it, and nothing for a WAV or MP3."""
    start = 0
    while file.startswith(b"ID3", start) and len(head := file[start : start + 10]) == 10:
        footer = 10 if head[5] & 0x10 else 0
        start += 10 + footer + sum((byte & 0x7F) << 7 * (3 - i) for i, byte in enumerate(head[6:]))
    return file[start:] if _AAC_OR_FLAC.match(file, start) or not _WAV_OR_MP3.match(file) else b""


def _convert_part(part: object, caller: str) -> list[object]:
    kind, image = _field(part, "type"), _field(part, "image_url")
    if kind == "input_audio":
        file = _sound_to_convert(_bytes_of(_field(_field(part, "input_audio"), "data")))
        if not file:
            return [part]
        data = base64.b64encode(_memory.convert(_decoders.recording, file, caller)[0]).decode()
        return [{"type": kind, "input_audio": {"data": data, "format": "wav"}}]

    if kind not in ("file", "input_file", "image_url", "input_image"):
        return [part]
    inline = _field(_field(part, "file") or part, "file_data")
    file = _bytes_of(inline or _field(image, "url") or image)
    decode = _decoders.heic_photo if _HEIC.match(file) else _decoders.pdf_pages if _PDF.match(file) else None
    if decode is None:
        if inline is not None and kind in ("file", "input_file"):
            raise Error("rejected", "this file is no PDF or HEIC, and no other's metadata can be removed")
        return [part]
    urls = ["data:image/jpeg;base64," + base64.b64encode(one).decode() for one in _memory.convert(decode, file, caller)]
    detail = _field(image, "detail") or _field(part, "detail")
    options = {"detail": detail} if detail else {}
    if kind in ("file", "image_url"):
        return [{"type": "image_url", "image_url": {"url": url, **options}} for url in urls]
    return [{"type": "input_image", "image_url": url, **options} for url in urls]


def _convert_json(body: bytes, caller: str) -> bytes:
    try:
        request: Any = json.loads(body)
    except (ValueError, RecursionError):
        return body
    caller += repr([_field(request, name) for name in _CALLER_FIELDS])
    turns, changed = _field(request, "messages") or _field(request, "input"), False
    for turn in turns if isinstance(turns, list) else ():
        for name in ("content", "output"):
            if isinstance(parts := _field(turn, name), list):
                turn[name] = [new for part in parts for new in _convert_part(part, caller)]
                changed |= turn[name] != parts
    return json.dumps(request).encode() if changed else body


def _convert_form(body: bytes, boundary: bytes, caller: str) -> bytes:
    fields = (b"\r\n" + body).split(delimiter := b"\r\n--" + boundary)
    for i, field in enumerate(fields):
        head, blank, file = field.partition(b"\r\n\r\n")
        if b'; name="file"' in head and (sound := _sound_to_convert(file)):
            fields[i] = head + blank + _memory.convert(_decoders.recording, sound, caller)[0]
    return delimiter.join(fields)[2:]


def _boundary_of(request: httpx.Request) -> bytes | None:
    found = re.match(r'multipart/form-data;.*boundary="?([^";]+)', request.headers.get("content-type", ""))
    return found[1].encode() if found and request.url.path.rstrip("/").endswith("/audio/transcriptions") else None


def may_hold_media(request: httpx.Request) -> bool:
    """Report whether `convert` could change a request, without parsing it."""
    body = request.content
    return len(body) <= _MAX_QUESTION and (_boundary_of(request) is not None or any(sign in body for sign in _SIGNS))


def convert(request: httpx.Request) -> httpx.Request | httpx.Response:
    """Return the request to send, or else the response that refuses it. It blocks while it decodes."""
    caller, boundary = repr([request.headers.get(name) for name in _CALLER_HEADERS]), _boundary_of(request)
    try:
        body = _convert_form(request.content, boundary, caller) if boundary else _convert_json(request.content, caller)
    except Error as e:
        # An SDK would take an exception for a lost connection, and try again.
        error = {"type": "invalid_request_error", "code": e.code, "message": str(e), "param": None}
        return httpx.Response(413 if e.code == "too-large" else 400, json={"error": error})
    # The transport gives each request its length.
    return httpx.Request(
        request.method,
        request.url,
        headers=request.headers,
        stream=httpx.ByteStream(body),
        extensions=request.extensions,
    )
