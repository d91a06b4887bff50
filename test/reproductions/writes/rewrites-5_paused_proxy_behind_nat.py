"""The scenario of rewrites-5_paused_proxy_after_congestion.py for small writes, whose offset header does not apply across NAT."""

import pathlib
import runpy
import sys

sys.argv.append("--nat")
runpy.run_path(str(pathlib.Path(__file__).with_name("rewrites-5_paused_proxy_after_congestion.py")))
