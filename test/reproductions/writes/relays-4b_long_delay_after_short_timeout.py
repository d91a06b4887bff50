"""The scenario of relays-4_known_client_write_replaces_later_one.py for PUTs that arrive at least 3 s late."""

import pathlib
import runpy
import sys

sys.argv.append("--late")
runpy.run_path(str(pathlib.Path(__file__).with_name("relays-4_known_client_write_replaces_later_one.py")))
