# S1: the private authority could sign any name

Found by a model that reviewed the project's documents and journal.

## How it showed

A client that trusted `ca.crt` accepted a certificate for any host from whoever had the secrets file.

## Cause

The authority's certificate had no name constraints.

## Fix

`init` and `shardwalk certificate` sign it with critical name constraints, and for server authentication only. They permit the cluster file's hosts, node names and domains, and the loopback names.
The key and the subject are unchanged, so an earlier `ca.crt` keeps working, without constraints until it is replaced.

## Rejected and failed attempts

- Constraints alone. A node's default certificate had all domains, and a client checks every name of a certificate. A new domain would have stopped HAProxy, which sends no server name. A domain is now only in the certificate for a client that asks for it.
- The same constraints for `shardwalk dev`. A fault harness that moves a local cluster's nodes into network namespaces no longer started, so `dev.crt` also permits the private IPv4 networks.
- Permitting each host's parent domain or subnet would spare most growths the new file. It was not built, because it permits unrelated hosts.

## Tests

`TestEncodedCertificateIsValidOnlyForItsNames` replaces the expected-to-fail test that showed the bug. `TestAddedDomainKeepsTheOtherNamesValid` covers the first attempt. The client tests run with the constrained certificate.

## Cost

A client needs a new `ca.crt` before it uses an added host or domain, and all clients do before an IP address is added to `s3.domains`. A constraint includes subdomains, which buckets in host names need. So a host that is named like a top-level domain permits that whole domain.
