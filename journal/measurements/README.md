# Measurements

| entry | subject |
| --- | --- |
| [benchmark-client](benchmark-client.md) | A client that checks every key at 55,000 pages a second. |
| [import-benchmark](import-benchmark.md) | The import and the burst in `bench`, and a client that collapsed under its own TLS handshakes. |
| [client-workflows](client-workflows.md) | Real clients beside MinIO, and the faults that they showed. |
| [baseline](baseline.md) | The first version that ran the wave. |
| [targets](targets.md) | The targets of 0.1.0, and every run behind them. |
| [targets-0.2](targets-0.2.md) | The targets of 0.2.0, met and missed. |
| [full-rig](full-rig.md) | 40 million objects on 48 machines, listed directly. |
| [full-rig-proxied](full-rig-proxied.md) | The same size, listed through proxies. |
| [wide-rig](wide-rig.md) | 2 million objects on hundreds of machines. |
| [wave-time-full-rig](wave-time-full-rig.md) | Where the wave's time goes on 48 machines: phases, limits and the tail. |
| [wave-time-wide-rig](wave-time-wide-rig.md) | The same for the grid, on 480 machines. |
| [hundred-million-keys](hundred-million-keys.md) | `ls` and pages in a flat prefix of 100 million keys, and a `sync` of 40 million. |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.0 and 0.3.1 cost |
| [full-rig-0.4.0](full-rig-0.4.0.md) | The wave and 200 real jobs on 40 million objects, with the code of 0.4.0. |
| [targets-0.4.0](targets-0.4.0.md) | The targets of 0.4.0, met and missed. |
| [cost-of-fixes-0.5.0](cost-of-fixes-0.5.0.md) | Plain requests and the wave after the first fixes of 0.4.0's bugs. |
| [full-rig-0.5.0](full-rig-0.5.0.md) | The wave, an import, a silent rack, a power loss, an emptied node and 204 jobs on 48 machines. |
| [idle-client-cores](idle-client-cores.md) | Why a fifth of a client's cores is idle in the proxied wave. |
