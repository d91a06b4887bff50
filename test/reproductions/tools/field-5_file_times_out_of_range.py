"""A copy between directories gets a wrong modification time if its source's is before 1970 or after 2262. --control uses 2001 and 2040."""

import os

from harness.sync_stores import IS_CONTROL, run_main, run_sync, write_files


def check_times(directory):
    times = {"2001": 1_000_000_000, "2040": 2_208_988_800} if IS_CONTROL else {"1969": -86_400, "2300": 10_413_792_000}
    source, destination = write_files(directory / "source", *times), directory / "destination"
    for name, seconds in times.items():
        os.utime(source / name, (seconds, seconds))
    assert run_sync(source, destination).returncode == 0
    expected, actual = ({name: int((side / name).stat().st_mtime) for name in times} for side in (source, destination))
    return actual != expected, f"expected the modification times {expected}, got {actual}"


run_main(check_times)
