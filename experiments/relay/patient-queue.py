#!/usr/bin/env python3
"""Models workloads/busy-devices.json for many seeds, with several limits on a node's queue of patient questions.

Devices have no redraw to spare, and the relays refuse new questions while three of the six nodes are busy."""
import heapq, itertools, math, random

NOTICE, ANSWERED = -1, 0  # events besides a question's four attempts


def play(seed, packed_wait, weight, smooth):
    dice, order, events = random.Random(seed), itertools.count(), []
    holds = [0.314] * 5 + [0.408]
    held, busy, packed = [0] * 6, [False] * 6, [False] * 6
    early = late = served = heard = mean = before = 0

    def at(time, *event):
        heapq.heappush(events, (time, next(order), *event))

    def start(now, node):
        at(now + holds[node] * dice.lognormvariate(-0.045, 0.3), node, ANSWERED)

    now = 5
    while (now := now + dice.expovariate(72)) < 40:
        at(now, dice.randrange(6), 1)
    while events:
        now, _, node, attempt = heapq.heappop(events)
        mean, before = heard + (mean - heard) * math.exp((before - now) / 2), now
        if attempt == NOTICE:
            heard = node
            continue
        if attempt == ANSWERED:
            held[node], served = held[node] - 1, served + (8 <= now < 40)
            if held[node]:
                start(now, node)
        elif attempt == 1 and now > 6 and dice.random() < (max(heard, mean) if smooth and now > 16 else heard) - 2:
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
        busy[node], packed[node] = queue >= 2, queue >= limit or packed[node] and queue > limit // 2
        at(now + 0.1, sum(busy) + (weight - 1) * sum(packed), NOTICE)
    return late, late > (early + late) / 100, served / 32 / sum(1 / h for h in holds)


for weight, smooth, packed_wait in itertools.product((1, 2), (False, True), (1, 2, 4, 6)):
    late, failed, goodput = zip(*(play(seed, packed_wait, weight, smooth) for seed in range(200)))
    print(f"a packed node counts {weight}, {packed_wait} s, smooth {smooth}: {sum(late) / 200:.1f} late refusals, {sum(failed)} of 200 runs fail, goodput {sum(goodput) / 200:.2f}, least {min(goodput):.2f}")
