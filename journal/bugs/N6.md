# N6. The example clients' exit codes did not say how the workflow ended

Found by the tester of clients, a model.

- **How it showed.** `run.sh` exited with 0 after a failure or a lost node, and `run.py` with 1 at a timer.
- **Cause.** One ended with curl's status, and the other stopped at any status but `running`.
- **Fix.** Both follow the workflow across nodes, and use the command line's exit codes.
- **Test.** `ExampleClientsTest`, whose three tests fail with the old scripts, and `ReleaseTest`, which was not run with them.
- **Case.** `example-clients` holds.
- **Cost.** None.
