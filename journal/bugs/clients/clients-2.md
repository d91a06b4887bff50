# clients-2: DeleteObjects with a raw carriage return deletes another key

**Found by** an independent model that tested real clients.

**Symptom.** `s3cmd rm --recursive` reported that it had deleted `sample\r`. That key stayed, and `sample\n` was deleted.

**Cause.** XML turns a raw CR or CRLF into LF. The property test always escaped CR.

**Fix.** If the body has a raw CR, the text of each such key is parsed again with the CR as a character reference. A key that also contains markup, such as CDATA,
gets `MalformedXML`. Replacing every CR of the body would break documents with CRLF inside a tag. No other request body holds a key.

**Test.** `TestDeleteRequestPreservesEveryKey` now sends CR both raw and escaped, in a document with CRLF line ends.

The finder's script held in 3 of 3 runs.

**Cost.** A body with a CR is parsed twice.
