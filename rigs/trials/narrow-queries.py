#!/usr/bin/env python3
"""Asks a real Prometheus narrow and wide queries about made-up incidents. See journal/hints.md.

Usage: narrow-queries.py PORT. It needs prometheus and promtool.
"""

import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request

SERVICES, PODS, ROUTES = 60, 12, 4
SCRAPE_SECONDS, SCRAPES = 15, 1_460
END = 1_700_006_000
KINDS = ("one bad pod", "all pods alike")
WINDOWS = ("1m", "5m", "15m", "1h", "6h")


def errors_in_a_scrape(dice, mean):
    return max(0, round(dice.gauss(mean, math.sqrt(mean)) * dice.lognormvariate(0, 0.5)))


def write_samples(out):
    """Each service's incident began 2 to 15 minutes before the end."""
    dice = random.Random(1)
    for service in range(SERVICES):
        began = END - dice.uniform(120, 900)
        worse = 1 + dice.lognormvariate(math.log(8), 1)
        for pod in range(PODS):
            load = dice.lognormvariate(0, 0.2)
            for route in range(ROUTES):
                total = 0
                for at in range(END - SCRAPE_SECONDS * SCRAPES, END + 1, SCRAPE_SECONDS):
                    struck = at > began and (pod == 0 or service % 2 == 1)
                    total += errors_in_a_scrape(dice, 5 * load / (route + 1) * (worse if struck else 1))
                    out.write(f'errors_total{{service="s{service}",pod="s{service}-{pod}",route="r{route}"}} {total} {at}\n')
    out.write("# EOF\n")


def worst_pod(port, selector, window):
    query = f"topk(1, sum by (pod) (rate(errors_total{{{selector}}}[{window}])))"
    url = f"http://127.0.0.1:{port}/api/v1/query?" + urllib.parse.urlencode({"query": query, "time": END})
    began = time.perf_counter()
    with urllib.request.urlopen(url) as reply:
        return json.load(reply)["data"]["result"][0]["metric"]["pod"], 1000 * (time.perf_counter() - began)


def compare(port, title, selectors):
    answers = [{window: worst_pod(port, each, window) for window in WINDOWS} for each in selectors]
    for window in WINDOWS:
        millis = statistics.median(each[window][1] for each in answers)
        agrees = [statistics.mean(each[window][0] == each[wide][0] for each in answers) for wide in ("15m", "1h")]
        print(f"{title}, {window}: {millis:.1f} ms; agrees with 15m {agrees[0]:.2f}, with 1h {agrees[1]:.2f}")


def main(port):
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/samples", "w") as out:
            write_samples(out)
        subprocess.run(["promtool", "tsdb", "create-blocks-from", "openmetrics", "-q", "samples"], cwd=folder, check=True)
        flags = ["--config.file=/dev/null", f"--storage.tsdb.path={folder}/data", f"--web.listen-address=127.0.0.1:{port}"]
        with subprocess.Popen(["prometheus", *flags], stderr=subprocess.PIPE, text=True) as server:
            try:
                next(line for line in server.stderr if "ready to receive" in line)
                for first, kind in enumerate(KINDS):
                    compare(port, kind, [f'service="s{each}"' for each in range(first, SERVICES, 2)])
                fleets = [random.Random(seed).sample(range(SERVICES), 40) for seed in range(40)]
                compare(port, "40 services", ['service=~"%s"' % "|".join(f"s{each}" for each in it) for it in fleets])
            finally:
                server.terminate()


main(int(sys.argv[1]))
