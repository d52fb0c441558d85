# J7. The list showed a stuck workflow as plain Running

- **Showed.** With no worker, or a tool that kept answering 503, only the workflow's own page said so.
- **Cause.** The list is read from the stores, and only a leader knows these.
- **Fix.** The page asks for the state of rows that have not moved for 3 s, twelve at each refresh. To log the reason would add entries just when a tool is down for every workflow.
- **Test.** Two in `TruthTest`, in Chromium. The one for retries was seen to fail without the change.
