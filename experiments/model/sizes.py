#!/usr/bin/env python3
"""Estimates how many bits an answer's flush sizes tell of its words, for answers of 100 ticks with equal timing.

It prints the mean and the worst over model names of 4 to 64 letters, since each name puts the buckets' edges elsewhere.
With the argument "scripts", half of the answers are in a script of three bytes a letter, whose tokens average 10 bytes.
"""

import collections
import math
import random
import sys
from collections.abc import Callable

LENGTHS = [4, 5, 3, 4, 3, 2, 4, 3, 1, 4, 4, 7, 4, 5, 7, 1, 3, 3, 4, 2]  # of the mock's tokens
SCRIPTS = [LENGTHS, [3, 4, 6, 7, 7, 10, 10, 13, 13, 16, 22]] if "scripts" in sys.argv else [LENGTHS]
EVENT, HEAD, ANSWERS = 175, 52, 200  # an event without its model's name and text; what the first flush has besides
FORMS: dict[str, Callable[[int, int, int], int]] = {
    "an event a token": lambda name, tokens, letters: tokens * (EVENT + name) + letters,
    "an event a tick": lambda name, tokens, letters: min(tokens, 1) * (EVENT + name) + letters,
    "phrases": lambda name, tokens, letters: min(tokens, 1) * 15 + letters,
    "a tick, padded": lambda name, tokens, letters: min(tokens, 1) * (EVENT + name) + max(letters, 54 + 8 * tokens),
    "phrases, padded": lambda name, tokens, letters: max(15 + letters, 24 + 8 * tokens),
    "a tick, 16 a token": lambda name, tokens, letters: (
        min(tokens, 1) * (EVENT + name) + max(letters, 52 + 16 * tokens)
    ),
    "phrases, 16 a token": lambda name, tokens, letters: max(15 + letters, 16 * tokens - 2),
}


def bucket(n: int) -> int:
    power = 1 << (n - 1).bit_length()
    return power if power <= 8192 else -(-n // (power // 8)) * (power // 8)


def trace(form: str, name: int, ticks: list[tuple[int, int]]) -> tuple[int, ...]:
    least, rooms = 256 if "phrases" in form else bucket(HEAD + EVENT + name + 4), []
    for tokens, letters in ticks:
        rooms.append(max(bucket(2 + FORMS[form](name, tokens, letters)), least))
        least = min(rooms[-1], 4096)
    return tuple(rooms)


print("tokens/s" + "".join(f"{form:>20}" for form in FORMS))
for rate in 5, 20, 50, 100, 130, 150, 180, 200, 300, 400, 500, 800:
    counts = [int((t + 1) * rate * 0.15) - int(t * rate * 0.15) for t in range(100)]
    answers = [[(n, sum(random.choices(SCRIPTS[i % len(SCRIPTS)], k=n))) for n in counts] for i in range(ANSWERS)]
    print(f"{rate:8}", end="")
    for form in FORMS:
        seen = [collections.Counter(trace(form, name, ticks) for ticks in answers).values() for name in range(4, 65)]
        bits = [sum(n / ANSWERS * math.log2(ANSWERS / n) for n in traces) for traces in seen]
        print(f"{sum(bits) / len(bits):14.2f}; {max(bits):4.1f}", end="")
    print()
