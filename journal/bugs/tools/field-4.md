# A misread AWS profile sent `sync --delete` to the other store

**Found** by an independent model's test of 0.4.0.

**How it showed.** With a byte order mark, UTF-16, `[profile "site"]`, or indented settings after an empty value, `--destination-profile site` deleted from the store of `AWS_ENDPOINT_URL`.

**Cause.** The SDK's parser skips what it cannot read, and a side without an endpoint fell back to the environment's. The precedence of a profile was also written three times, for some flags only: `ls --profile site` went to `AWS_ENDPOINT_URL`, and its `ca_bundle` lost to `AWS_CA_BUNDLE` ([user-7](user-7.md)).

**Fix.** One rule in `loadAWSConfig`: a profile that a flag names supplies its endpoint, authority and key. If the parsed profile lacks an endpoint or key that its section has in any spelling, the error names the file and the line. A side's profile never takes the environment's endpoint.

**Rejected:** a parser of our own, which would have to agree with the SDK's on everything else; and refusing only sides without an endpoint, which leaves plain `--profile` open.

**Cost.** A side's profile that has only a key needs `--endpoints`, or the side's flag.

**Test:** `TestProfileThatTheParserSkipsIsRefused`.
