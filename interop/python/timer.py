"""For each line of input, posts the file that it names, and prints the nanoseconds that took and the answer."""

import asyncio
import functools
import sys
import time
from pathlib import Path

import blindlot

URL = "http://blindlot.invalid/v1/chat/completions"
read = functools.cache(lambda line: Path(line.strip()).read_bytes())


def report(began, response):
    print(time.perf_counter_ns() - began, response.json()["choices"][0]["message"]["content"], flush=True)


def serve(http):
    for body in map(read, sys.stdin):
        report(time.perf_counter_ns(), http.post(URL, content=body))


async def serve_async(http):
    for body in map(read, sys.stdin):
        report(time.perf_counter_ns(), await http.post(URL, content=body))


if __name__ == "__main__":
    with blindlot.Client(sys.argv[2], sys.argv[3]) as client:
        if sys.argv[1] == "sync":
            serve(client.http_client())
        else:
            asyncio.run(serve_async(client.async_http_client()))
