# 0.4.0 on the full rig

## The questions

The [last run](wave-time-full-rig.md) preceded the shared pages, the background scheduler, the new admission and the derived memory limit, which all answer its findings.
On one machine the listers and the nodes share the cores, and 40 million objects do not fit beside 200 jobs. So only the full rig, 48 servers and 25 clients with 4 cores, can answer:

1. How near to its ceiling is the proxied wave now, and what does the proxy of 0.3.2 reach on the same servers?
2. Do 200 real jobs (`ls` and `sync --check`) on 40 million keys all end exact under 3,000 writes a second, and how long does the slowest take?
3. What does the wave keep beside an import, and at 3,000 versioned writes a second?
