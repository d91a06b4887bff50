# Listing parts and uploads

**Problem.** ListParts and a completion read each part by quorum, for the checksum in its manifest. ListMultipartUploads with a delimiter scanned every upload.

Storing the checksum in the record would change the format of every part. A manifest verifies itself, so one disk now supplies all of them in one call, after one quorum scan.
Disks seek past the common prefixes of uploads. They see the whole record key, so a delimiter of only hexadecimal digits, which could match in an upload id, still scans.

`bench scenario multipart-listings --objects 6000`, 16 nodes with one disk on tmpfs, one run each on a loaded machine:

| | 0.1.0 | now |
| --- | --- | --- |
| ListParts of 1,000 parts: median; server CPU | 211 ms; 709 ms | 23 ms; 32 ms |
| 6,000 uploads in 10 directories: median; scanned records | 37 ms; 60,758 | 3 ms; 120 |
