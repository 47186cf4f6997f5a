"""Plays one phone through the Python package and OpenAI's SDK. It speaks with bench.py as main.go does."""

import json
import sys
import tempfile
import time

import openai

import blindlot

config, tokens = sys.argv[1:]
with tempfile.TemporaryDirectory() as state, blindlot.Client(config, state) as client:
    ai = openai.OpenAI(api_key="unused", http_client=client.http_client())

    def ask(n: int | str, stream: bool) -> str | None:
        messages = [
            {"role": "system", "content": "Be brief. " * 50},
            {"role": "user", "content": "Why? " * 100 + f" tokens={n} seed=1"},
        ]
        answer = ai.chat.completions.create(
            model="any", messages=messages, stream=stream, extra_headers=blindlot.chat_headers("chat")
        )
        return (
            "".join(chunk.choices[0].delta.content or "" for chunk in answer)
            if stream
            else answer.choices[0].message.content
        )

    ask(2, True)
    want = ask(tokens, False)
    print("start", flush=True)
    input()
    began = time.time()
    right = ask(tokens, True) == want
    print(
        json.dumps(
            {
                "answers": int(right),
                "failures": {} if right else {"wrong answer": 1},
                "whole_p99_s": time.time() - began,
            }
        ),
        flush=True,
    )
    sys.stdin.read()
