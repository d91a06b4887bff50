# TLS by default

## Problem

`init --hosts` wrote a cluster that sent objects and new secret keys in plain text until an operator supplied certificates.

## Options

| Option | Outcome |
| --- | --- |
| `init` writes one certificate for all hosts | Not built. Two more files to copy, an expiry to remember, and a new certificate for each added machine or domain. Wildcards do not cover a bucket with a dot. |
| The same, with the authority's key kept offline | Not built. It is safer if a node is compromised, and adds a step to every change. `s3.tls_certificate_file` still serves that case. |
| Derive the authority's key from the cluster secret; each node issues a certificate for the name that a client asks for | Chosen. The two files stay the only ones, and added machines and renewal need nothing. |

Whoever has the secrets file can sign any name. Name constraints would fix the set of hosts at `init`, so the manual instead says to give
`ca.crt` to S3 clients only. The exception that the client tests found: samtools 1.16 reads with `CURL_CA_BUNDLE`, but its uploads fail with it.

## The check for load balancers

`/-/available` scans an empty range on a quorum of every set, from the node itself, and reuses the result for 0.5 s. The change feed's
report of quorum was not used: it is another node's view, and asking for it keeps the feeds polling. Above 8 groups the check is a walk
through one node of each group, to avoid a connection between every two nodes.
