# RP12: a prepared transaction was no blocker

Found by a model that read public reports and the services' own documents.

- **Showed.** PostgreSQL gives such a holder the pid 0, and `blocker.sh`'s join dropped it. `database-locks` said that nothing was blocked.
- **Fix.** The script keeps every holder, and lists the database's prepared transactions. The runbook fails and names them.
- **Test.** `BlockerScriptTest`, on a real PostgreSQL.
