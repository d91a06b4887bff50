"""The scenario of syncs-11_abandoned_put_under_random_loss.py, with the packet loss between HAProxy and its node, for a client's first request."""

import pathlib
import runpy
import sys

sys.argv += ["--backend", "--first-request"]
runpy.run_path(str(pathlib.Path(__file__).with_name("syncs-11_abandoned_put_under_random_loss.py")))
