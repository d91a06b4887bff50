# access-4: control characters reach response headers and the proxy's log

**Found by** an independent model's test of 0.4.0.

**Symptom.** A `response-*` value with ESC gave an invalid header, which the proxy took for the failure of every node, and logged with raw terminal controls.

**Cause.** The value was not checked, and only a node's log was escaped.

**Fix.** Such a value gets 400, and the proxy's log is escaped. A new key's description may have no bidirectional control either.

**Test.** `TestOverrideWithAControlCharacterIsRefused`, `TestProxyEscapesTerminalControlsInItsLog` and `TestInvalidGrantsAreRefused` fail without it. The finder's script held in 3 of 3 runs.

**Cost.** A line break in such a value was turned into a space, and is now refused.
