"""Installs the package as users do, without a package index."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).parents[1]
OFFLINE_FLAGS = ["--no-index", "--no-build-isolation", "--no-deps", "--no-cache-dir", "--quiet"]
IMPORT_SCRIPT = """
import sys, shardwalk
assert shardwalk.__file__.startswith(sys.argv[1]), shardwalk.__file__
shardwalk.accelerate
assert "pyarrow" not in sys.modules
from shardwalk import *
"""


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installation_outside_the_checkout(source: str, tmp_path: Path) -> None:
    target = tmp_path / "site-packages"

    def run_command(*command: str | Path) -> None:
        subprocess.run(command, cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(target)}, check=True)

    if source == "wheel":
        run_command(sys.executable, "-m", "pip", "wheel", *OFFLINE_FLAGS, PROJECT_DIRECTORY)
        requirement = str(next(tmp_path.glob("shardwalk-*-py3-none-any.whl")))
    else:
        shutil.copytree(PROJECT_DIRECTORY, tmp_path / "python")
        run_command("git", "init", "--quiet")
        run_command("git", "add", "python")
        run_command("git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "--quiet", "--message=test")
        requirement = f"git+{tmp_path.as_uri()}#subdirectory=python"
    run_command(sys.executable, "-m", "pip", "install", *OFFLINE_FLAGS, "--target", target, requirement)
    run_command(sys.executable, "-c", IMPORT_SCRIPT, target)
    assert (target / "shardwalk/py.typed").exists()
    assert next(target.glob("*.dist-info/licenses/LICENSE")).read_bytes() == (PROJECT_DIRECTORY.parent / "LICENSE").read_bytes()
