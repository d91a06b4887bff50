"""The scenario of ordering-6_cancel_through_proxy_at_paused_node.py with HAProxy between the proxy and the nodes."""

import pathlib
import runpy
import sys

sys.argv += ["--balancer"]
runpy.run_path(str(pathlib.Path(__file__).with_name("ordering-6_cancel_through_proxy_at_paused_node.py")))
