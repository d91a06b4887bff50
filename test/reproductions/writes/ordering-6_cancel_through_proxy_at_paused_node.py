"""The scenario of ordering-3_cancel_within_kernel_tick.py through a proxy that has probed its client before the close, while the nodes are descheduled."""

import pathlib
import runpy
import sys

sys.argv += ["--proxy", "--pause-nodes", "--late-close"]
runpy.run_path(str(pathlib.Path(__file__).with_name("ordering-3_cancel_within_kernel_tick.py")))
