"""Write a partitioned Parquet data set with pyarrow, and read it back. The argument is the bucket."""

import os
import sys

import pyarrow
from pyarrow import dataset, fs

store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region=os.environ["AWS_REGION"])
path = f"{sys.argv[1]}/results"
table = pyarrow.table({"id": range(1000), "lane": [index % 2 for index in range(1000)]})
dataset.write_dataset(table, path, filesystem=store, format="parquet", partitioning=["lane"], partitioning_flavor="hive")
stored = dataset.dataset(path, filesystem=store, partitioning="hive").to_table()
assert sorted(stored["id"].to_pylist()) == list(range(1000))
store.delete_dir(f"{path}/lane=1")
