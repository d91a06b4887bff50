"""Usage: move|upload SOURCE_DIRECTORY DESTINATION_DIRECTORY. Transfers the entry "file". A remote directory is BUCKET/PREFIX/."""

import os
import sys

from pyarrow import fs

operation, source, destination = sys.argv[1:]
store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region=os.environ["AWS_REGION"])
if operation == "move":
    store.move(f"{source}file", f"{destination}file")
else:
    fs.copy_files(f"{source}file", f"{destination}file", destination_filesystem=store)
