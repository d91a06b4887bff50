"""The scenario of ordering-3_cancel_within_kernel_tick.py at the listener of a proxy."""

import pathlib
import runpy
import sys

sys.argv += ["--proxy"]
runpy.run_path(str(pathlib.Path(__file__).with_name("ordering-3_cancel_within_kernel_tick.py")))
