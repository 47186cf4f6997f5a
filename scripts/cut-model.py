#!/usr/bin/env python3
"""Writes the first layer of the trained model as a model of its own, for BenchmarkLongChats: cut-model.py FROM TO."""
import math
import struct
import sys

data = open(sys.argv[1], "rb").read()
at = 8


def number(form):
    global at
    (value,) = struct.unpack_from("<" + form, data, at)
    at += struct.calcsize(form)
    return value


def value(kind):
    global at
    if kind == 8:
        size = number("Q")
        at += size
        return data[at - size : at]
    if kind == 9:
        kind = number("I")
        return [value(kind) for _ in range(number("Q"))]
    return number("BbHhIif?"[kind])


def padded(part):
    return part + bytes(-len(part) % 32)


tensors, keys, settings = number("Q"), number("Q"), b""
for _ in range(keys):
    start, key = at, value(8)
    value(number("I"))
    settings += data[start : at - 4] + struct.pack("<I", 1) if key == b"llama.block_count" else data[start:at]
kept = []
for _ in range(tensors):
    start, name = at, value(8)
    size = math.prod([number("Q") for _ in range(number("I"))]) * (2 if number("I") else 4)
    entry = data[start:at], number("Q"), size
    if name.startswith(b"blk.0.") or not name.startswith(b"blk."):
        kept.append(entry)
at += -at % 32
catalog, weights = b"", b""
for head, offset, size in kept:
    catalog += head + struct.pack("<Q", len(weights))
    weights += padded(data[at + offset : at + offset + size])
open(sys.argv[2], "wb").write(padded(data[:8] + struct.pack("<QQ", len(kept), keys) + settings + catalog) + weights)
