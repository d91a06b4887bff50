"""The scenario of probes-3_remote_writes_reset_on_saturated_link.py with bursts of uploads."""

import pathlib
import runpy
import sys

sys.argv += ["--bursts"]
runpy.run_path(str(pathlib.Path(__file__).with_name("probes-3_remote_writes_reset_on_saturated_link.py")))
