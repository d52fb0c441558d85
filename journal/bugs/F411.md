# F411. A notice that was set aside left after its workflow's cancel

Found by the simulator, at seed 20030907.

- **Showed.** A planted exception made a leader set a workflow and its waiting notice aside. The workflow was cancelled, and the next leader sent the notice.
- **Cause.** A cancel halts only the writes that its leader has loaded.
- **Fix.** A new leader halts each notice whose workflow has been cancelled.
- **Test.** `ParkingTest.aCancelStopsANoticeThatItsLeaderHadSetAside`, which failed before. It takes another bug to set a notice aside, so there is no case on real processes.
- **Cost.** A new leader reads the progress of each workflow that has a notice under way.
