# PC6: the wait for an OAuth token used up the tool's time

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** A tool that answered in 3 s of its 4 s timed out behind a token server of 1.8 s.
- **Cause.** The call's clock ran during that wait.
- **Fix.** It counts as a wait of the worker, with a whole time-out of its own.
- **Cost.** An attempt can take its time-out twice.
- **Test.** `ToolCallerTest.theWaitForATokenIsNotTheToolsTime`.
