# TC6. A doubt that held a shared key was in no list while its sender lived

Found by a tester of the core.

- **Showed.** A page carried on past its doubt, and its workflow waited for an approval. Later pages of that key were swallowed, and the list of doubts was empty.
- **Cause.** Such doubts got rows only once their senders had ended.
- **Fix.** A list of `status=in_doubt` has a live sender too, with its own status and the doubt's step and attempt. So have a bulk resolve's preview and `forkline_workflows_in_doubt`.
- **Not chosen.** To put `in_doubt` in the sender's state. Clients, our own among them, take that for what a live workflow waits for. So its page in the console has no button for that doubt until it ends.
- **Test.** `BulkTest.aDoubtThatHoldsAKeyIsListedWhileItsSenderGoesOn`.
- **Cost.** None.
