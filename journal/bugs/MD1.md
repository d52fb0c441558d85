# MD1: an alert met the old route and the new runbook

- **Symptom.** One apply changed which label fills an input, and what the runbook takes that input for. An alert that arrived meanwhile restarted a node under a pod's name. Beside 91 such applies, 66 of 640 alerts wrote to the wrong target. With no applies, none of 905 did.
- **Cause.** The API node filled the input by its route, and submitted only the runbook's name. The leader started whichever version it had by then. [An earlier fix](alert-during-a-rename.md) caught only an input that no longer fitted.
- **Fix.** The submission names the version that the input was filled for. A leader with another version refuses it, and the alert gets 503 and is sent again. The same run then had none wrong among 586. `OwnedDefinitionsTest` applies between the two steps.
- **Left.** Until an upgrade from 0.3 has ended, no version is named. Routes cannot change together with a runbook then.
