# TW5. A preparation with an empty id started a real workflow

Found by a tester of clients.

- **Showed.** `PUT /workflows//preparation` ran a workflow named `preparation`, which paged. `DELETE /tools//hold` was about a tool named `hold`.
- **Cause.** The router folds empty and dotted parts of a path away.
- **Fix.** Every route answers 404 if such a part stood where it takes a name, or if the path has `..`. A spare slash elsewhere, as after a base address, still works.
- **Test.** `MistakenRequestsTest.anEmptyNameLeadsToNoOtherRoute`. The tester's case now gets 404, and no tool is called.
- **With the fix taken out.** Its test fails.
- **Cost.** One more pass over each path, not timed.
