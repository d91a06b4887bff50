# The lifetime of tokens is a setting (clients-8)

The AWS CLI asks for its next page only after 1,000 transfers. If those took over 15 minutes, `aws s3 sync` failed with `InvalidArgument`, and
`cp --recursive` could never finish. A token names no state on a node (I9), so nothing but the check itself limits its age.

| option | result |
| --- | --- |
| A longer fixed lifetime | G5 promises an error for an expired token, and checkers expect it after 15 minutes. |
| The expiry in the token | A new token format, and a proxy, which signs its own tokens, could choose any. |
| The verifier applies `listing.token_lifetime` (chosen) | No format changes, and raising the setting also revives the tokens in use. |

A proxy gets the value with each lease. A release that sends none stands for 15 minutes, and a token that the proxy takes for expired goes to a node anyway.
During a rolling restart, nodes with different values accept a token for at least the lower one.

`TestLongerTokenLifetimeHoldsOnNodesAndProxies` covers a node, the block API and a proxy. The script clients-8 now runs with a lifetime of an hour, and
copies all 5,000 files after a clock step of 16 minutes.
