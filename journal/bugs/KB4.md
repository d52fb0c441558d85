# KB4. A step's longer timeout passed the care for deadlines

- **Showed.** On real processes, a tool had a `timeout` of 2 s or less, and an older workflow's step one of a minute. Its early reads held their places for 30 s, and a newer workflow missed its deadline of 20 s, with a declared limit and without.
- **Cause.** The gate took the tool's `timeout` for what an extra call can cost.
- **Fix.** A call tells the gate its own.
- **Test.** `EarlyReadsTest.aStepsLongerTimeOutIsWhatItCouldCostADeadline`.
