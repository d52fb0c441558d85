# PC4: a pool's worker that lied stalled other namespaces

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** Lists of 220,000 reads that nobody had ordered held up other workflows for 30 s, and the link stayed open.
- **Cause.** A large message was charged as nine small ones, though its leader checks a seal for each entry.
- **Fix.** A pool pays for each read that it lists, and loses its link when it runs out. The decoder refuses over 100,000 items before it builds any.
- **Cost.** A pool may list about 4,000 held reads a second, after a first 100,000. Only a change of leader asks for them.
- **Test.** `HostilePoolTest.andForLongListsOfReadsThatNobodyOrdered`.
