#!/usr/bin/env python3
"""Models workloads/busy-devices.json for many seeds, with several limits on a node's queue of patient questions.

Devices have no redraw to spare, and the relays refuse new questions while three of the six nodes are busy."""
import heapq, itertools, random


def play(seed, packed_wait, reopens):
    dice, order, events = random.Random(seed), itertools.count(), []
    holds = [0.314] * 5 + [0.408]
    held, busy, packed = [0] * 6, [False] * 6, [False] * 6
    early = late = served = 0

    def at(time, *event):
        heapq.heappush(events, (time, next(order), *event))

    def start(now, node):
        at(now + holds[node] * dice.lognormvariate(-0.045, 0.3), node, 0)

    now = 5
    while (now := now + dice.expovariate(72)) < 40:
        at(now, dice.randrange(6), 1)
    while events:
        now, _, node, attempt = heapq.heappop(events)
        if attempt == 0:
            held[node], served = held[node] - 1, served + (8 <= now < 40)
            if held[node]:
                start(now, node)
        elif attempt == 1 and now > 6 and sum(busy) >= 3:
            early += now >= 22
        elif not (busy if attempt == 1 else packed)[node]:
            held[node] += 1
            if held[node] == 1:
                start(now, node)
        elif attempt < 4:
            at(now + [0.03, 0.9, 3.2][attempt - 1], node, attempt + 1)
        else:
            late += now >= 26.1
        queue, limit = held[node] - 1, min(16, max(2, int(packed_wait / holds[node])))
        busy[node], packed[node] = queue >= 2, queue >= limit or packed[node] and queue > int(limit * reopens)
    return late, late > (early + late) / 100, served / 32 / sum(1 / h for h in holds)


for packed_wait, reopens in itertools.product((1, 2, 3, 4, 5), (0.5, 0.75)):
    late, failed, goodput = zip(*(play(seed, packed_wait, reopens) for seed in range(200)))
    print(f"{packed_wait} s, reopening at {reopens}: {sum(late) / 200:.1f} late refusals, {sum(failed)} of 200 runs fail, goodput {sum(goodput) / 200:.2f}, least {min(goodput):.2f}")
