# A late workflow began its notices twice

A workflow had `on_failure` and `on_end`, missed its deadline, and both notices were too dear to work out on the leader's thread.
Once `on_failure` was paid, `on_end` was owed, but the workflow went on to its turn, since it had not ended yet. It failed there again, and began both notices again. An invariant then ended the leader's term.

`Run.settleOwedNotice` now asks `isOver()`, which counts an owed end. Two of CI's 60,000 simulator seeds found it, and none of the first 20,000. `EndNoticeTest` has the story, and failed without the change.
