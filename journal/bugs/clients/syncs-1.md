# syncs-1: samtools still exits with 0 after a failed upload

**Found by** an independent model that tested sync tools. It also inferred the cause.

**Symptom.** The fix of [writes-2](writes-2.md) worked only through the proxy. Directly and behind both example load balancers, samtools 1.16 exited with 0 without an object.

**Cause.** By inference, htslib reports a failed close only if `errno` is set after its abort. A truncated body does not set it. The test of writes-2 had a forwarder in front of the node, which dropped the response as the proxy does.

**Fix.** The abort's response ends with a reset, and has a `Retry-After` of 24 digits, whose overflow sets `errno` in libcurl.

**What was tried.** The reset alone gave exit status 1 for 8 of 8 uploads each directly, over TLS and through the proxy, but for 0 of 8 behind each load balancer. The header alone gave 8 of 8 behind both.
Both are kept, because the header depends on how libcurl parses numbers, and only Debian 12's was tested.

**Tests.** `TestAbortOfHTSlibEndsWithAnOverflowAndAReset` fails without the fix. Both scripts held in 3 of 3 runs.

**Cost.** None for other clients. A load balancer that reaches no node still answers the abort itself.
