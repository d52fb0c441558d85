# TC7: one workflow's 429s starved every younger workflow of that tool

- **Found by.** A tester of the core, a model.
- **Showed.** A pager refused 30 recipients of one broadcast. Other pages on that coordinator got no attempt in 280 s, and were lost at their deadline.
- **Cause.** The 429s brought the tool down to one place, which always went to the oldest workflow. No success could then raise the limit.
- **Fix.** Down at one place, every other one goes to the waiting workflows in turn. In the tester's case, those pages then took 7 to 8 s.
- **Not chosen.** To lift the limit now and then would send the whole queue at a tool that refuses everything. First come, first served would put a page behind all 30.
- **Test.** `RefusedWorkflowTest`, which failed before.
- **Cost.** At such a tool, age and priority decide only half of the places. Each queued call is in one more index.
