# W6. A text of over 20 million characters could not be read

Found by a review of the worker and the links between nodes.

- **Showed.** A read was fetched until `retry_for` ended, and a write went in doubt.
- **Cause.** Jackson's default bound on a string.
- **Fix.** That bound is now that of a reply.
- **Test.** `UnusualRepliesTest`, which failed before. The original case holds.
