# WI5. A write completed on a mislabelled sign-in page

Found by the tester of the connectors (wire).

- **Showed.** A gateway answered with `<!DOCTYPE html>` under `text/plain`, or with `<title>` or `<body>` and no type. A page that nobody got was shown as sent.
- **Cause.** `Payload` took plain text before it looked for a page, and knew only five opening tags.
- **Fix.** `HtmlPages` judges a write's 2xx under every type. Unless it is XML, any common HTML tag may open it, and a root tag may stand anywhere. A read still gets `text/plain` exactly, but fails on an untyped `<title>`, `<body>` or `<form>`.
- **Cost.** A tool that echoes HTML as plain text puts its write in doubt, until it has `replies: text`.
- **Test.** `UnusualRepliesTest.norDoesAPageUnderAnotherType`.
