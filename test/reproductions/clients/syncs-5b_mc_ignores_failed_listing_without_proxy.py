"""The scenario of syncs-5_mc_ignores_failed_listing.py without a proxy, which would repeat the page."""

import pathlib
import runpy
import sys

sys.argv.append("--direct")
runpy.run_path(str(pathlib.Path(__file__).with_name("syncs-5_mc_ignores_failed_listing.py")))
