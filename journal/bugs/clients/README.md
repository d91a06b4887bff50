# Bugs: other programs

| entry | subject |
| --- | --- |
| [check-kept-objects](check-kept-objects.md) | a check without deletes called equal objects different |
| [clients-1](clients-1.md) | `mc mv` deletes objects that were never copied |
| [clients-2](clients-2.md) | DeleteObjects with a raw carriage return deletes another key |
| [clients-3](clients-3.md) | a sync keeps stale content, because Last-Modified is the end of an upload |
| [clients-5](clients-5.md) | clients that report a failure as a success |
| [connectors-1](connectors-1.md) | the nginx example repeats an applied write |
| [interfaces-2](interfaces-2.md) | a sync by time keeps stale content |
| [nginx-gzip](nginx-gzip.md) | the nginx example compresses HTML objects and weakens their ETags |
| [rewrites-2](rewrites-2.md) | behind the nginx example, an upload that outlasts its signature gets 403 |
| [syncs-1](syncs-1.md) | samtools still exits with 0 after a failed upload |
| [syncs-2](syncs-2.md) | clients mishandle a response that the proxy cuts |
| [syncs-4](syncs-4.md) | more clients that report a failure as a success |
| [tools-3](tools-3.md) | behind the HAProxy example, the request after a refused PUT fails |
| [tools-9](tools-9.md) | behind the nginx example, writes get 502 while a node is stopped |
| [transfers-4](transfers-4.md) | `mc mv` exits with 0 after refused deletes (open) |
| [writes-1](writes-1.md) | `s3cmd del --recursive` reports refused deletes as done |
| [writes-2](writes-2.md) | samtools exits with 0 after a failed upload |
