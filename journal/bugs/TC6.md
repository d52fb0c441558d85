# TC6. A doubt that held a shared key was in no list while its sender lived

Found by a tester of the core.

- **Showed.** A page carried on past its doubt, and its workflow waited for an approval. Later pages of that key were swallowed, and the list of doubts was empty.
- **Cause.** Such doubts got rows only once their senders had ended.
- **Fix.** A list of `status=in_doubt` has a live sender too, with its own status and the doubt's step and attempt. So have a bulk resolve's preview and `forkline_workflows_in_doubt`. From format 5 the sender's state has `carried_doubts`, for which the console has buttons and `forkline get` the commands.
- **Not chosen.** To put it in the sender's `in_doubt` or `doubts`. Released clients take those for what a live workflow waits for.
- **Test.** `BulkTest.aDoubtThatHoldsAKeyIsListedWhileItsSenderGoesOn` and `thatDoubtIsInItsSendersStateUntilItIsResolved`, and `LastingDoubtTest.oneThatLivesOnShowsTheDoubtOfEachItem`.
- **With the fix taken out.** `aDoubtThatHoldsAKeyIsListedWhileItsSenderGoesOn` fails without the rows in the list.
- **Cost.** Each read of such a sender reads those writes' arguments and the runbooks that may share their keys, and its event stream looks every 2 s.
