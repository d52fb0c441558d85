# K16. A sign-in notice that starts with text passed for an answer

Found by the project's own journal, simulator and tests.

- **Showed.** `body.contains('ERROR')` was false on it.
- **Cause.** Only a body that started with a tag counted as a page.
- **Fix.** `text/html` with HTML tags anywhere does. [F31](F31.md) narrowed what counts as one.
- **Test.** `UnusualRepliesTest`, which failed before. It had no case.
