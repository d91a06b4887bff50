"""The scenario of ordering-6_cancel_through_proxy_at_paused_node.py without packet loss: a local client cancels while its proxy is descheduled too."""

import pathlib
import runpy
import sys

sys.argv += ["--local"]
runpy.run_path(str(pathlib.Path(__file__).with_name("ordering-6_cancel_through_proxy_at_paused_node.py")))
