# The cluster file and formatting

## Parsing

Errors must name the line and the fix. go-toml's strict decoding has lines for syntax errors and unknown keys, but not for an invalid value
or a conflict between values. The file is therefore decoded into a map, a second pass with the library's parser records each key's line, and
one table of fields drives the file keys, the flags of `server` and `dev`, the generated comments and a test of the manual.

Of 25 generated variants of a cluster file (as editors and pasted text change it), 20 gave the same result, 1 removed a key on purpose and got
its default, and 4 were refused. One refusal misled: a no-break space was reported as `U+00C2 'Â'`, its first byte. It is now named.
`humanize.ParseBytes` drops commas, which would read `1,5GiB` as 15 GiB, so a size with a comma is refused.

## Edits that hide data

The first version only said "never change it" in comments. A disk's identity file has the cluster id, set and index, but not the placement
seed, so a changed seed would have started a healthy-looking cluster that looks for objects in the wrong sets. Folding the layout into
the id on the disks would catch that, but reports "a disk of another cluster", which points at the wrong thing. A `layout_checksum` in the
file catches it before any disk is opened, and names the cause. Deleting the line turns the check off; that is taken as deliberate.

## Formatting twice

Formatting marks a disk as complete. Run on the machines of a set that was lost, it would turn a 503 into an empty, healthy set. No single
check sees every case, so `init --format` has three: the directories are blank; no marker beside the cluster file says that this node was
formatted (it outlasts the data disks); and no node accepts a connection (this covers a reinstalled machine). Reinstalling every machine of a
set, stopping all the others and then formatting is not detected: it is the same as creating a new cluster with old files.

## Following the deployment page

A run through the page with the package, an unprivileged user, four nodes and a private certificate authority found:

- A permission error was reported as "not blank".
- Admin errors were plain text, which the client printed quoted and escaped. They are now S3 error documents.
- The admin commands trusted `AWS_CA_BUNDLE` *instead of* the node's certificate, and so failed on a machine that sets it for another purpose.
- `GOFLAGS=-buildvcs=false` in the builder's environment dropped the commit from `--version`.
- Servers started before `init --format` give their blank directories an identity, after which formatting is refused. The page says what to do.

The machine had no running systemd, so the unit was checked with `systemd-analyze verify` only.
