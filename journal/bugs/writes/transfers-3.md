# transfers-3: queued PUTs of new keys get 503 behind a load balancer

**Found by** an independent model that tested clients and connectors. It is a regression of 0.3.1.

**Symptom.** The JavaScript SDK signed 2,000 PUTs at once, and queued them for over 2 minutes. While another client wrote 1,000 keys a second, a quarter of them failed as overtaken, without any fault.

**Cause.** A delay of up to 3 minutes before a load balancer counts as silence. A disk kept the hashes of forgotten keys for only a minute, and so reported every key as written about a minute ago.

**Fix.** It keeps them for 5 minutes. That depends on no wall clock, and also covers overwrites of old keys.

**Failed try.** Letting the write pass if a quorum read finds its key absent and unpurged still failed in 3 of 3 runs. The reason was not traced.

**Tests.** `TestNewKeyStaysIdleForTheLongestForwardingDelay` in `internal/disk` failed without the fix. In 3 of 3 runs of the finder's script, all 2,000 PUTs succeeded.
`TestForgottenWritesDoNotOvertakeOtherKeys` sleeps for the retention, so its expected idle time rose from 61 to 301 s.

**Cost.** The limit of 6.6 MiB for each disk is unchanged, but a set now reaches it at about 2,900 keys a second, instead of 14,400.

**Remains.** As in [objects-2](objects-2.md), a set that takes over 900,000 keys while one request waits still refuses it. For a delay of 3 minutes, that is 5,000 keys a second.
`TestKnownBugBusySetReportsANewKeyAsWrittenDuringALongForwardingDelay` is expected to fail: at 6,000 keys a second, a disk's table reports a new key as written 153 s ago. It does not run a gateway.
