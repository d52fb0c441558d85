# CL2: the example `database-locks` ended a victim's session

- **Found by.** The tester of clients and connectors, a model.
- **Showed.** With four sessions waiting for one row, it offered to end the first waiter, and the holder kept its lock.
- **Cause.** `blocker.sh` counted direct waits, and all but the first waiter for a row wait for that one.
- **Fix.** It follows the waits to their end, and takes only a session that waits for nobody.
- **Test.** `BlockerScriptTest`, which needs PostgreSQL.
- **Cost.** None.
