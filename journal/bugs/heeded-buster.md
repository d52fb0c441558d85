# A tool heeds the cache buster only sometimes

**Open, and narrowed.**

- **Showed.** By reading: evidence was never renewed. A tool that began to take unknown parameters for filters would have answered every early GET with "no hits", for ever.
- **Mend.** A call in its turn is probed once in half an hour. A tool that has no such call loses its evidence after an hour and 200 early calls, until one is probed. A difference counts at once, and only later agreements outweigh it.
- **A second mend.** A probe compared only a reply's first 10,000 values, so a buster that cut a long list short, or changed what follows it, went unseen. The rest is now compared by one sum for each column, which takes bounded room, and lets an id in every row pass for noise without hiding the other columns. `CacheEvidenceTest.theEndOfALongReplyCountsTooWhateverNoiseItHas` shows it.
- **Not chosen.** A plain call beside the early one, when its turn comes. It would be open while the next write lands, and could refill a cache that the write had just emptied. Expiry by age alone: a runbook that runs once a day would never start early.
- **Left.** The time until the next probe, arguments that no probe has had, and "no hits" that is [only in words](LB1.md). Only the plain call can tell, and making it in its turn is the serial run.
- **Tests.** `CacheEvidenceTest.aToolThatComesToHeedTheBusterLosesItsEvidence` and the one after it. `noEarlyCallRestsOnEvidenceFromBeforeTheToolChanged` is marked.
