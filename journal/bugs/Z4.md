# Z4. A sign-in page passed for a write's reply

- **Showed.** A proxy answered a page with HTML and a 200. The step completed, and later workflows shared that write.
- **Cause.** Any 2xx meant applied, even with a body that failed a read.
- **Fix.** Such a write is unknown, unless its tool has `replies: text` or its `outcome` gives a verdict. So is one whose `text/html` body cannot be decoded or is too large. A page under another type may now begin with comments, an XML declaration, `<head>`, `<meta>` or `<script>`.
- **Test.** `UnusualRepliesTest.aPageDoesNotShowThatAWriteWasApplied`, 8 of whose cases failed before.
