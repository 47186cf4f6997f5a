"""Plays one phone through the Python package and OpenAI's SDK. It speaks with bench.py as main.go does."""
import json, sys, tempfile, time

import blindlot, openai

config, tokens = sys.argv[1:]
with tempfile.TemporaryDirectory() as state, blindlot.Client(config, state) as client:
    ai = openai.OpenAI(api_key="unused", http_client=client.http_client())

    def ask(n, stream):
        messages = [{"role": "system", "content": "Be brief. " * 50}, {"role": "user", "content": "Why? " * 100 + " tokens=%s seed=1" % n}]
        answer = ai.chat.completions.create(model="any", messages=messages, stream=stream, extra_headers=blindlot.chat_headers("chat"))
        return "".join(chunk.choices[0].delta.content or "" for chunk in answer) if stream else answer.choices[0].message.content

    ask(2, True)
    want = ask(tokens, False)
    print("start", flush=True)
    input()
    began = time.time()
    right = ask(tokens, True) == want
    print(json.dumps({"answers": int(right), "failures": {} if right else {"wrong answer": 1}, "whole_p99_s": time.time() - began}), flush=True)
    sys.stdin.read()
