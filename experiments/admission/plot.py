"""Draws docs/knee.svg from the report of a run of workloads/knee.json.

python3 experiments/admission/plot.py r.json docs/knee.svg
"""

import json
import math
import pathlib
import sys
from collections.abc import Callable

LOADS = [0.5, 0.75, 1, 1.5, 2, 3]
LEFT, WIDTH, TOP, HEIGHT, PANEL = 55, 290, 35, 200, 380


def panel(index: int, title: str, values: list[float], ticks: list[int], height: Callable[[float], float]) -> list[str]:
    """Returns one plot. height takes a value to its share of the axis."""

    def x(load: float) -> float:
        return index * PANEL + LEFT + WIDTH * load / LOADS[-1]

    def y(value: float) -> float:
        return TOP + HEIGHT * (1 - height(value))

    parts = [f'<text x="{x(0)}" y="18" font-weight="bold">{title}</text>']
    for tick in ticks:
        parts.append(f'<path d="M{x(0)} {y(tick):.0f}h{WIDTH}" stroke="#ddd"/>')
        parts.append(f'<text x="{x(0) - 6}" y="{y(tick) + 4:.0f}" text-anchor="end">{tick:,}</text>')
    parts += [f'<text x="{x(n):.0f}" y="{TOP + HEIGHT + 18}" text-anchor="middle">{n}</text>' for n in range(4)]
    parts.append(f'<text x="{x(1.5)}" y="{TOP + HEIGHT + 38}" text-anchor="middle">Load, over the base rate</text>')
    points = [(round(x(load)), round(y(value))) for load, value in zip(LOADS, values, strict=True)]
    parts.append(f'<polyline points="{" ".join(f"{a},{b}" for a, b in points)}" fill="none" stroke="#1f6feb"/>')
    return parts + [f'<circle cx="{a}" cy="{b}" r="3" fill="#1f6feb"/>' for a, b in points]


rows = json.loads(pathlib.Path(sys.argv[1]).read_text())["rows"]
# The last two rows have a slice for each ten seconds, and every other one is the second half of a step.
goodput, waits = ([part["value"] for part in row["slices"][1::2]] for row in rows[-2:])
lines = [
    f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {2 * PANEL} 285" font-family="sans-serif" font-size="12">',
    '<rect width="100%" height="100%" fill="white"/>',
    *panel(0, "Answers, % of the most", [100 * share for share in goodput], [0, 25, 50, 75, 100], lambda v: v / 100),
    *panel(1, "p99 added wait of answers, ms", waits, [10, 100, 1000, 10000], lambda v: (math.log10(v) - 1) / 3),
    "</svg>\n",
]
pathlib.Path(sys.argv[2]).write_text("\n".join(lines))
