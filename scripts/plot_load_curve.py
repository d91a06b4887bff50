#!/usr/bin/env python3
"""Plot work done against load offered from the CSV files of `shardwalk bench scenario load-curve`.

    python plot_load_curve.py load-curve.csv --output load-curve.svg

Each file has its own colour. It needs matplotlib.
"""

import argparse
import csv
import pathlib

from matplotlib.figure import Figure

# The y label of each plot, and the legend text of its columns.
PLOTS = {
    "PUTs/s": {"acknowledged_per_second": "acknowledged", "refused_per_second": "refused"},
    "PUT p99 (ms)": {"acknowledged_p99_ms": "acknowledged", "answer_p99_ms": "all answers"},
    "pages/s": {"pages_per_second": "pages"},
}
COLUMNS = ["load_factor", *(column for labels in PLOTS.values() for column in labels)]


def read_curve(path):
    """Return the values of each column. An empty cell becomes NaN, which is left as a gap."""
    with path.open(newline="", encoding="utf-8-sig") as file:
        reader = csv.DictReader(file)
        missing_columns = set(COLUMNS) - set(reader.fieldnames or [])
        if missing_columns:
            raise ValueError(f"{path} is not a --curve file: it lacks the columns {sorted(missing_columns)}")
        rows = list(reader)
    return {column: [float(row[column] or "nan") for row in rows] for column in COLUMNS}


def draw_figure(paths, title):
    figure = Figure(figsize=(9, 8), layout="constrained")
    curves = [(path.stem, read_curve(path)) for path in paths]
    for axes, (y_label, labels) in zip(figure.subplots(len(PLOTS), sharex=True), PLOTS.items()):
        for index, (name, curve) in enumerate(curves):
            for (column, label), line_style in zip(labels.items(), ["o-", "x--"]):
                axes.plot(curve["load_factor"], curve[column], line_style, color=f"C{index}", label=f"{name}: {label}")
        axes.set(ylabel=y_label, ylim=(0, None))
        axes.grid(alpha=0.3)
        axes.legend()
    figure.suptitle(title)
    figure.supxlabel("PUTs offered, as a multiple of the write capacity")
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("curves", nargs="+", type=pathlib.Path, help="CSV files written by --curve")
    parser.add_argument("--output", required=True, help="image file; its extension selects the format")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    try:
        draw_figure(arguments.curves, arguments.title).savefig(arguments.output)
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
