"""Makes the calls of cases_test.go through the official SDK. Its argument is "sync" or "async"."""

import asyncio
import base64
import functools
import json
import os
import signal
import sys
from pathlib import Path

import openai

import blindlot

open_client = functools.cache(blindlot.Client)


def kill_go_side(state):
    for children in Path("/proc/self/task").glob("*/children"):
        for pid in children.read_text().split():
            if os.fsencode(state) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                os.kill(int(pid), signal.SIGKILL)
                os.waitid(os.P_PID, int(pid), os.WEXITED | os.WNOWAIT)


def take(call, outcome, chunk):
    """Record a chunk, and return whether to read on."""
    first = not outcome["text"]
    outcome["text"] += chunk.choices[0].delta.content or "" if chunk.choices else ""
    if first and outcome["text"] and call["then"] == "kill":
        kill_go_side(call["state"])
    return not (outcome["text"] and call["then"] == "cancel")


def ask(client, call, request, outcome):
    sdk = openai.OpenAI(api_key="unused", http_client=client.http_client(), max_retries=0)
    answer = sdk.chat.completions.create(**request)
    if call["stream"]:
        with answer:
            for chunk in answer:
                if not take(call, outcome, chunk):
                    break
                if outcome["text"] and call["then"] == "abort":
                    answer.response.close()
            else:
                outcome["whole"] = True
    return answer


async def ask_async(client, call, request, outcome):
    sdk = openai.AsyncOpenAI(api_key="unused", http_client=client.async_http_client(), max_retries=0)
    answer = await sdk.chat.completions.create(**request)
    if call["stream"]:
        async with answer:
            async for chunk in answer:
                if not take(call, outcome, chunk):
                    break
                if outcome["text"] and call["then"] == "abort":
                    await answer.response.aclose()
            else:
                outcome["whole"] = True
    return answer


def ask_other_api(client, call, request):
    sdk = openai.OpenAI(api_key="unused", http_client=client.http_client(), max_retries=0)
    if call["responses"]:
        return sdk.responses.create(model="any", input=request["messages"]).output_text
    file = ("note.m4a", base64.b64decode(call["recording"]))
    return sdk.audio.transcriptions.create(model="any", file=file, language="en").text


def play(call):
    outcome = {"text": ""}
    content = [call["part"]] if call["part"] else call["text"]
    if call["image"]:
        content = [{"type": "text", "text": content}, {"type": "image_url", "image_url": {"url": call["image"]}}]
    request = {
        "model": "any",
        "messages": [{"role": "user", "content": content}],
        "stream": call["stream"],
        "extra_headers": blindlot.chat_headers(call["chat"]) | blindlot.answer_headers(call["answer"]),
    }
    try:
        client = open_client(call["config"], call["state"])
        if call["responses"] or call["recording"]:
            return {"whole": True, "text": ask_other_api(client, call, request)}
        args = client, call, request, outcome
        answer = asyncio.run(ask_async(*args)) if sys.argv[1] == "async" else ask(*args)
    except (openai.APIError, blindlot.Error) as e:
        timing = e.response.headers.get("Server-Timing") if isinstance(e, openai.APIStatusError) else None
        return outcome | {"code": blindlot.code_of(e), "message": str(e), "timing": timing}
    if not call["stream"]:
        outcome |= {"text": answer.choices[0].message.content, "whole": True}
    details = client.details(answer.response.headers["x-request-id"] if call["stream"] else answer._request_id)
    return outcome | {"seat": details.seat, "timing": details.timing, "receipt": json.loads(details.receipt)}


for line in sys.stdin:
    print(json.dumps(play(json.loads(line))), flush=True)
