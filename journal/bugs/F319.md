# F319. A doubt said "Connection refused" of a write that was applied

Found by a tester of clients and connectors. It is what remained of F405.

- **Showed.** A tool that deduplicates applied a write and hung up. It was then down, or refused the resends. The doubt's reason was only "Connection refused", "HTTP 429" or "HTTP 404", which reads as proof that nothing happened.
- **Cause.** The reason was that of the latest attempt alone, unless that attempt was not sent.
- **Fix.** A refusal's reason ends with "an earlier attempt may have been applied", if one may. A late refusal says "another attempt".
- **Test.** Two stories in `DoubtReasonTest`, which failed before. `SecretInBytesTest` matched one such reason exactly, and now expects the longer text. A model that did not write that change found it as strict. The finder's script holds, 2 runs of 2.
