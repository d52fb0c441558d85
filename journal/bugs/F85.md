# F85. A new leader guessed a read before its Retry-After

Found by the simulator, in 1 of 110,000 seeds. **It is open.**

- **Showed.** In seed 94871, which redefines tools, an early read was refused. A later leader sent that read as a guess 0.5 s before the pause was over.
- **Cause.** The first leader had told the worker to forget the refusal. Why is not known.
- **Test.** `SimulationTest.aRefusalOfAnEarlyReadOutlastsItsLeader` is expected to fail. A seed's meaning changes with the code, so it needs a story.
