# readers-3: a proxy exceeds `--memory` under a wave of long keys (fixed in part)

**Found by** an independent model that tested the clients.

**Symptom.** With `--memory 128MiB`, 200 listers, keys of 1,000 bytes and 100 writes a second, the proxy peaked at 135 to 484 MiB.

**Cause.** A barrier patched a copy of a block for each generation that a page held, and no budget counts those copies.

**Fix.** The queries of one block share the result of its newest generation. Queries that resolve names are not merged, because they rely on what their own generation has settled.

**Test.** `TestGenerationsOfOneBlockShareAQuery`. The finder's script still shows an excess, and is expected to fail.

**Cost.** None measured.

| build | peaks of five rounds, MiB |
| --- | --- |
| before | 234, 165, 135, 214, 133 |
| all queries of a block merged, in the same run | 122, 124, 126, 129, 133 |
| the final merge, and 48 MiB for the program instead of 40; three runs | 125 to 140; 125 to 150; 120 to 126 |

The larger allowance for the program gained nothing, and was dropped. **Open:** the one copy of each block in each barrier is still not counted.
