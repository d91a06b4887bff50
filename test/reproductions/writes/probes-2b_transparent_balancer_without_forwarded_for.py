"""The scenario of probes-2_token_reaches_transparent_balancer.py with a load balancer that adds no X-Forwarded-For."""

import pathlib
import runpy
import sys

sys.argv.append("--no-forwarded-for")
runpy.run_path(str(pathlib.Path(__file__).with_name("probes-2_token_reaches_transparent_balancer.py")))
