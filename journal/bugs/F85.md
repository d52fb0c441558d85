# F85. A new leader guessed a read before its Retry-After

Found by the simulator, in 1 of 110,000 seeds.

- **Showed.** In seed 94871 an early read was refused. A later leader sent that read as a guess 0.5 s before the pause was over.
- **Cause.** The workflow came to an approval, and let go of all its calls. The pause stayed in the leader's memory, but the worker was told to forget the refusal, which is where a new leader learns of it.
- **Fix.** A refusal whose pause still runs stays at its worker, until its step is confirmed or the worker's two minutes are up.
- **Test.** `RetryTimeTest.aWorkerKeepsAnEarlyReadsPauseWhileItsWorkflowRests`, which failed before. The seed passes too, but other fixes had changed its story.
- **Wrong guess.** The seed redefines tools, which had nothing to do with it.
