# LE9. A token reply with a byte order mark was refused

Found by the tester of the others' leads (leads). It was known before as KN41.

- **Showed.** The read was retried until it failed with "HTTP 200, with no bearer token".
- **Cause.** `Grant` decoded the bytes by itself, and gave every field to a strict parser.
- **Fix.** It decodes like a tool's reply, and reads only the token, its type and its life. A life that is no positive number counts as not given.
- **Cost.** None.
- **Test.** `TokensTest.aTokensReplyMayBeginWithAByteOrderMark`.
