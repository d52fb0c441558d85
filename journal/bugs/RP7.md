# RP7: job-failed denied an error that was in the log

Found by a model that read public reports and the services' own documents.

- **Showed.** It read a sidecar that had been stopped in the same second, and knew one logger's way to name a level.
- **Fix.** A native sidecar's exit never counts, and among equals a container that a signal stopped comes last. More names and numbers of levels count. With no error it quotes the last line, and so never claims that there is none.
- **Test.** `job-failed.test.yaml`.
