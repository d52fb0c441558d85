# F14. After a worker's upgrade, a resend had other bytes

Found by the second tester of the operator's tools.

- **Showed.** One key was sent with a quoted body, and then with a bare one. The tool refused the second.
- **Cause.** Each worker builds the body anew, and releases differ over a string under a type that is not JSON. MCP calls differ too, by [W3](W3.md).
- **Fix.** Such a write is not resent if its workflow began before format 3. It goes in doubt.
- **Test.** `RedefinedWriteTest` asserts both formats. The finder's script holds, 1 run of 1: one body, and then a doubt.
- **Cost.** A person settles those writes, where `deduplicates` would often have done.
