from __future__ import annotations

import httpx

# Responses give these failures OpenAI's codes, which SDKs test for.
_OPENAI_CODES = {"model_not_found": "unknown-model", "context_length_exceeded": "rejected"}


class Error(httpx.TransportError):
    """A failure that no HTTP status could carry: the client did not start, or an answer broke off."""

    code: str

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self._message = message

    def __reduce__(self) -> tuple[type[Error], tuple[str, str]]:
        # multiprocessing pickles the exceptions of its workers.
        return type(self), (self.code, self._message)


def code_of(error: BaseException | None) -> str | None:
    """Return the stable code, such as "offline", of what this package or the SDK over it raised, or else None."""
    while error is not None:
        # The SDK's APIError keeps the code of an error response or event, and wraps what a transport raises.
        if isinstance(code := getattr(error, "code", None), str):
            return _OPENAI_CODES.get(code, code)
        error = error.__cause__
    return None
