"""The scenario of syncs-2_s5cmd_cat_truncates_content.py without a proxy, which would continue the download."""

import pathlib
import runpy
import sys

sys.argv.append("--stall")
runpy.run_path(str(pathlib.Path(__file__).with_name("syncs-2_s5cmd_cat_truncates_content.py")))
