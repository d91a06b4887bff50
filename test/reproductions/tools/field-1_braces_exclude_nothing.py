"""sync --delete --exclude '{raw/,tmp/}' deletes the files in raw/ and tmp/. --control passes the alternatives as separate flags."""

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files


def check_braces(directory):
    source, destination = write_files(directory / "source", "a"), write_files(directory / "destination", "raw/b")
    patterns = ["raw/", "tmp/"] if IS_CONTROL else ["{raw/,tmp/}"]
    result = run_sync(source, destination, "--delete", *(f"--exclude={pattern}" for pattern in patterns))
    is_deleted = "raw/b" not in list_files(destination)
    return is_deleted, f"with the exclusions {patterns}, raw/b {'was deleted' if is_deleted else 'remains'}; exit status {result.returncode}"


run_main(check_braces)
