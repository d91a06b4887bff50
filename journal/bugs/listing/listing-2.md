# listing-2: a pass is quadratic after the loss of the home set

Found by an independent model that tested listings.

**Symptom.** After `recover` of a bucket's home set, a page needed 2, 5, 8 and 13 fetches in the four quarters of a pass.

**Cause.** Only the home set's keys are sampled, so the bucket was one span, and each page followed the chain of blocks from its start.

**Fix.** A node remembers the block ends that it has passed within a span, for pages and for the block API.

**Rejected and failed tries.** The first test passed without the fix, because its gateways kept copies of all blocks.

**Tests.** `TestWorkOfAPassWithoutSamplesIsLinear` allows 200 fetches for 100 pages, and counts 439 without the fix. The script held in 3 of 3 runs.

**Cost and limits.** Each gateway follows the chain once. Readahead and `splits` still see one range.
