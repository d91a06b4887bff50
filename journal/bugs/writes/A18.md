# A18: DeleteObjects refuses two legal keys together

**Found by** an earlier review, by reading.

**Symptom.** A request with both a control character and one from U+10FF00 on got `MalformedXML`.

**Cause.** The parser replaced control characters with those code points, and could not have restored a key that had one already.

**Fix.** It writes them as escape sequences, and escapes the escape character too. A control character beside a CDATA section is still refused; no tested client sends CDATA.

**Test.** `TestDeleteRequestKeepsEscapeSequencesBesideControlCharacters`, whose two characters were an expected failure before. There was no script.

**Cost.** None.
