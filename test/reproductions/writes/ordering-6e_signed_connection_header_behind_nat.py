"""The scenario of ordering-6b_cancel_through_proxy_behind_nat.py for a client that signs its Connection header."""

import pathlib
import runpy
import sys

sys.argv += ["--signed-connection"]
runpy.run_path(str(pathlib.Path(__file__).with_name("ordering-6b_cancel_through_proxy_behind_nat.py")))
