# nginx-gzip: the nginx example compresses HTML objects and weakens their ETags

**Found by** another model, as a lead.

**Symptom.** With `gzip on` in nginx's main file, a GET of a `text/html` object with `Accept-Encoding: gzip` returned other bytes than were stored, and the ETag `W/"..."`.

**Cause.** The example inherited that setting, which Debian's main file has. The tests' main file lacked it.

**Fix.** The example sets `gzip off`. An installed copy needs that line too.

**Test.** `TestClientsBehindExampleLoadBalancers` now has `gzip on` in its main file, and its `expectUncompressedHTML` fails without the fix.
