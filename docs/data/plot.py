#!/usr/bin/env python3
"""Draws docs/images/wait-against-calls.svg from lab-budget.csv and lab-earlier.csv."""

import csv
from pathlib import Path

HERE = Path(__file__).parent
WORKLOADS = {
    "chain": "a wrong guess stays wrong",
    "rejoin": "wrong paths come back",
    "incident": "on-call runbooks",
}
DEFAULT_BUDGET = "1.5"
CALLS, GAIN = (1, 2.2), (1, 3)
LEFT, TOP, WIDTH, HEIGHT, GAP = 56, 52, 240, 230, 30
# The picture has its own background, so it is legible on any page.
STYLE = """
svg { --paper: #fff; --ink: #1f2328; --faint: #59636e; --grid: #e1e5ea; --p50: #0969da; --p99: #bc4c00 }
@media (prefers-color-scheme: dark) {
  svg { --paper: #0d1117; --ink: #f0f6fc; --faint: #9da7b3; --grid: #2a313c; --p50: #58a6ff; --p99: #f0883e }
}
text { font: 12px system-ui, sans-serif; fill: var(--faint) }
.title { font-size: 14px; font-weight: 600; fill: var(--ink) }
.paper { fill: var(--paper) }
.grid { stroke: var(--grid) }
.ceiling { stroke: var(--faint); stroke-dasharray: 5 4 }
.p50, .p99 { fill: none; stroke-width: 2; stroke-linejoin: round }
.p50 { stroke: var(--p50) }
.p99 { stroke: var(--p99); stroke-width: 1.5; stroke-dasharray: 2 3 }
.dot { fill: var(--p50) }
.earlier { fill: none; stroke: var(--ink); stroke-width: 1.3 }
"""


def rows(name, workload):
    with open(HERE / name, newline="") as file:
        return [row for row in csv.DictReader(file) if row["workload"] == workload]


def text(x, y, words, anchor="start", more=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" {more}>{words}</text>'


def line(kind, *points):
    return f'<polyline class="{kind}" points="{" ".join(f"{x:.1f},{y:.1f}" for x, y in points)}"/>'


def dot(x, y, radius):
    return f'<circle class="dot" cx="{x:.1f}" cy="{y:.1f}" r="{radius}"/>'


def square(x, y):
    return f'<path class="earlier" d="M{x - 4:.1f} {y - 4:.1f}h8v8h-8z"/>'


def cross(x, y):
    return f'<path class="earlier" d="M{x - 4:.1f} {y - 4:.1f}l8 8m0-8l-8 8"/>'


EARLIER = {"7a4a7fa": square, "508d3aa": cross}


def panel(left, workload):
    def at(calls, gain):
        across = (float(calls) - CALLS[0]) / (CALLS[1] - CALLS[0])
        up = (float(gain) - GAIN[0]) / (GAIN[1] - GAIN[0])
        return left + across * WIDTH, TOP + (1 - up) * HEIGHT

    yield text(left, 22, workload, more='class="title"')
    yield text(left, 39, WORKLOADS[workload])
    for tick in (1, 1.5, 2, 2.5, 3):
        yield line("grid", at(CALLS[0], tick), at(CALLS[1], tick))
        if left == LEFT:
            yield text(left - 6, at(1, tick)[1] + 4, f"{tick}×", "end")
        if tick <= CALLS[1]:
            yield line("grid", at(tick, GAIN[0]), at(tick, GAIN[1]))
            yield text(at(tick, 1)[0], TOP + HEIGHT + 16, f"{tick}×", "middle")
    runs = rows("lab-budget.csv", workload)
    ceiling = runs[0]["ceiling_p50"]
    yield line("ceiling", at(CALLS[0], ceiling), at(CALLS[1], ceiling))
    for quantile in ("p99", "p50"):
        yield line(quantile, *(at(run["calls"], run[quantile]) for run in runs))
    for run in rows("lab-earlier.csv", workload):
        yield EARLIER[run["commit"]](*at(run["calls"], run["p50"]))
    for run in runs:
        x, y = at(run["calls"], run["p50"])
        yield dot(x, y, 5 if run["budget"] == DEFAULT_BUDGET else 2.5)
        if run["budget"] == DEFAULT_BUDGET:
            label = f'Default: {float(run["p50"]):.2f}× at {run["calls"]}× the calls'
            yield text(left + WIDTH - 4, TOP + HEIGHT - 8, label, "end")


def legend(y):
    keys = [
        (58, "p50", lambda x: line("p50", (x - 10, y), (x + 10, y))),
        (62, "p99", lambda x: line("p99", (x - 10, y), (x + 10, y))),
        (128, "default budget", lambda x: dot(x, y, 5)),
        (190, "p50, every guess right", lambda x: line("ceiling", (x - 12, y), (x + 11, y))),
        (180, "first planner (7a4a7fa)", lambda x: square(x, y)),
        (0, "baseline (508d3aa)", lambda x: cross(x, y)),
    ]
    x = LEFT + 10
    for room, words, mark in keys:
        yield mark(x)
        yield text(x + 15, y + 4, words)
        x += room


def picture():
    width, height = LEFT + 3 * (WIDTH + GAP) - 10, TOP + HEIGHT + 76
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" width="{width}">'
    yield "<title>The wait against tool calls, as the budget varies</title>"
    yield f'<style>{STYLE}</style><rect class="paper" width="{width}" height="{height}" rx="6"/>'
    for index, workload in enumerate(WORKLOADS):
        yield from panel(LEFT + index * (WIDTH + GAP), workload)
    yield text(-TOP - HEIGHT / 2, 16, "Wait, times shorter than serial", "middle", 'transform="rotate(-90)"')
    yield text((LEFT + width) / 2, TOP + HEIGHT + 36, "Tool calls, times serial, as the budget grows (forkline lab, in virtual time)", "middle")
    yield from legend(TOP + HEIGHT + 59)
    yield "</svg>\n"


(HERE.parent / "images/wait-against-calls.svg").write_text("\n".join(picture()), encoding="utf-8")
