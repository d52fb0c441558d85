# ON8: the recording of a resume failed at once

- **Found by** the tester of clients and alerts.
- **Showed.** A runbook read `workflow.id` or `workflow.started_at`. Apart from that, U+FFFE, half a surrogate pair or a very long key in a reply gave no readable file.
- **Cause.** The recording took the resume's own id and time, where its steps see the first run's. YAML refuses some text that JSON allows.
- **Fix.** It follows `resumed_from` to the first run. Those characters are escaped, and a long key is written with `?`.
- **Test.** `RecordedRunsTest`.
- **Cost.** One request for each resume. If the first run has expired, the command says so, and uses a later run's id and time.
