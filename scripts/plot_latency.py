#!/usr/bin/env python3
"""Plot latency and throughput over time from the CSV files of `shardwalk bench ... --series`.

    python plot_latency.py latency.csv --output latency.svg

Each run in the files is one line. It needs matplotlib.
"""

import argparse
import collections
import csv
import math
import pathlib

from matplotlib.figure import Figure

LATENCY_LABELS = {"p50_ms": "page p50 (ms)", "p99_ms": "page p99 (ms)", "max_ms": "slowest page (ms)", "write_p99_ms": "write p99 (ms)"}


def read_runs(paths):
    """Return the rows of each run by name. With several files, the name includes the file's."""
    runs = collections.defaultdict(list)
    for path in paths:
        with path.open(newline="", encoding="utf-8-sig") as file:
            reader = csv.DictReader(file)
            missing_columns = {"run", "seconds", "requests", *LATENCY_LABELS} - set(reader.fieldnames or [])
            if missing_columns:
                raise ValueError(f"{path} is not a --series file: it lacks the columns {sorted(missing_columns)}")
            for row in reader:
                runs[row["run"] if len(paths) == 1 else f"{path.stem}: {row['run']}"].append(row)
    return runs


def draw_figure(runs, column, title):
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    latency_axes, rate_axes = figure.subplots(2, sharex=True, height_ratios=[2, 1])
    for name, rows in runs.items():
        seconds = [float(row["seconds"]) for row in rows]
        interval = seconds[0]
        # An interval in which no request ended has no latency, and is left as a gap.
        latency_axes.plot(seconds, [float(row[column]) or math.nan for row in rows], label=name)
        # The last interval is shorter than the others, so its count is not a rate.
        rate_axes.plot(seconds[:-1], [int(row["requests"]) / interval for row in rows[:-1]])
    latency_axes.set(title=title, ylabel=LATENCY_LABELS[column], yscale="log")
    latency_axes.legend()
    rate_axes.set(xlabel="seconds since the start", ylabel="pages/s", ylim=(0, None))
    for axes in (latency_axes, rate_axes):
        axes.grid(alpha=0.3)
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("series", nargs="+", type=pathlib.Path, help="CSV files written by --series")
    parser.add_argument("--output", required=True, help="image file; its extension selects the format")
    parser.add_argument("--column", choices=LATENCY_LABELS, default="p99_ms", help="latency to plot (default p99_ms)")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    try:
        draw_figure(read_runs(arguments.series), arguments.column, arguments.title).savefig(arguments.output)
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
