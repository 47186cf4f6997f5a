"""Private questions to a Blindlot fleet, through OpenAI's SDK.

Open a `Client`, and give its `http_client()` to the SDK. All verifying, drawing and sealing is done
by the Go client, which this package holds and runs as a child process.
"""

from ._client import Checkpoint, Client, Details, answer_headers, chat_headers
from ._errors import Error, code_of

__all__ = ["Checkpoint", "Client", "Details", "Error", "answer_headers", "chat_headers", "code_of"]
