# F30. A stalled resend arrived after its tool's window

Found by a tester of the fixes.

- **Showed.** A completed write took effect a second time.
- **Cause.** [W2](W2.md)'s bound on an open socket ran from that attempt's own start, so it guarded against later attempts and not earlier ones.
- **Fix.** From format 3, a resend carries the time at which the first attempt's window ends, and its worker resets the connection then.
- **Test.** `LingeringTest` and `ResendWindowTest`, which failed before. Its script holds.
- **Cost.** A resend whose reply is still due when the window ends is in doubt.
- **Also.** Bytes that have reached the tool's own kernel cannot be called back. One size in the script shows that.
