# N4. `resolve` could not settle a doubt whose step had carried on

Found by the tester of clients, a model.

- **How it showed.** Its shared key swallowed every later page.
- **Cause.** The command gave up unless the state had `in_doubt`.
- **Fix.** With `--step` and `--attempt` it sends the request whatever the state says, also when the history has gone.
- **Test.** `ClientCommandsTest`.
- **Case.** `resolve-a-carried-on-doubt` holds.
- **Cost.** None.
- **What went wrong on the way.** The first test passed without the fix, since an ended workflow now shows its doubt. It uses a live one.
