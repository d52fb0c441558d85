# FW3: on a slow line, writes with middling replies put each other in doubt

- **Found by.** The tester of the fixes of writes, a model.
- **Showed.** At 512 kbit/s, 16 writes with replies of 30 kB went in doubt while their link was up, and their notices were sent.
- **Cause.** [SI9](SI9.md)'s window held back only parcels. A write's outcome of up to 32 KiB went plainly, so the answers to leaders' inquiries waited behind seconds of them.
- **Fix.** On a pool's link, an outcome of over 512 bytes is a parcel, and inquiries are answered while it waits.
- **Test.** `SlowLineTest.manyRepliesOfMiddlingSizePutNoWriteInDoubt`.
- **Cost.** Such an outcome takes turns with reads' results, where it used to pass them.
