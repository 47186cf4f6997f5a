"""A small model server on PyTorch, with random weights, that speaks enough of vLLM's API for a node.

It first runs the probes, and writes their results beside its socket, since the platform drops a server's output.
"""

import json
import re
import socketserver
import sys
import threading
import zlib
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import probes
import torch
from transformers import LlamaConfig, LlamaForCausalLM

VOCABULARY = 4096
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def tokens_of(prompt: object) -> list[int]:
    """Take each word or other character for a token."""
    return [zlib.crc32(piece.encode()) % VOCABULARY for piece in re.findall(r"[A-Za-z]+|\S", json.dumps(prompt))]


class Handler(BaseHTTPRequestHandler):
    """Answers one request."""

    model: LlamaForCausalLM
    lock = threading.Lock()

    def log_message(self, *_: object) -> None:
        """Log nothing."""

    def head(self, kind: str) -> None:
        """Begin the reply."""
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.end_headers()

    def reply(self, **fields: object) -> None:
        """Send a whole reply."""
        self.head("application/json")
        self.wfile.write(json.dumps(fields).encode())

    def event(self, **fields: object) -> None:
        """Send one event of a stream."""
        event = {"id": "1", "object": "chat.completion.chunk", "created": 1, "model": "random", **fields}
        self.wfile.write(f"data: {json.dumps(event)}\n\n".encode())

    def words(self, prompt: list[int], count: int) -> Iterator[str]:
        """Run the model. The first word names the device that it ran on."""
        ids, past = torch.tensor([prompt], device=DEVICE), None
        for i in range(count):
            with self.lock, torch.inference_mode():
                out = self.model(ids, past_key_values=past, use_cache=True, logits_to_keep=1)
                ids, past = out.logits.argmax(-1), out.past_key_values
            yield f"t{int(ids)} " if i else f"[{torch.cuda.get_device_name() if ids.is_cuda else 'CPU'}] "

    def do_GET(self) -> None:
        """List the model."""
        self.reply(data=[{"id": "random", "owned_by": "vllm", "max_model_len": 2048}])

    def do_POST(self) -> None:
        """Count a prompt's tokens, or answer it."""
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        prompt = tokens_of([request.get("messages"), request.get("tools")])
        if self.path != "/v1/chat/completions":
            self.reply(tokens=prompt, count=len(prompt), prompt="<|im_start|>")
            return
        limit = request.get("max_tokens") or 64
        count = min(limit, 60)
        self.head("text/event-stream")
        for word in self.words(prompt, count):
            self.event(choices=[{"index": 0, "delta": {"content": word}}])
        self.event(choices=[{"index": 0, "delta": {}, "finish_reason": "length" if count == limit else "stop"}])
        self.event(
            choices=[],
            usage={"prompt_tokens": len(prompt), "completion_tokens": count, "total_tokens": len(prompt) + count},
        )
        self.wfile.write(b"data: [DONE]\n\n")


def main() -> None:
    """Probe the machine, and serve."""
    socket = Path(sys.argv[sys.argv.index("--uds") + 1])
    socket.with_name("probes.tmp").write_text(probes.results())
    socket.with_name("probes.tmp").rename(socket.with_name("probes.txt"))
    config = LlamaConfig(
        vocab_size=VOCABULARY, hidden_size=256, intermediate_size=512, num_hidden_layers=2, num_attention_heads=4
    )
    Handler.model = LlamaForCausalLM(config).to(DEVICE, torch.bfloat16)
    socketserver.ThreadingUnixStreamServer(str(socket), Handler).serve_forever()


if __name__ == "__main__":
    main()
