# `VoteDuringAppendTest` failed once in twenty runs (fixed)

The test holds the log's read lock, so that an append stops just before it writes. If one of Ratis's own threads asked for the write lock first, the append stopped earlier, at a read, and the test waited for ever.
We first blamed the election time-out, and a longer one changed nothing.

The test now lets such an append through, and sets the scene again with the next entry. It passed 40 times running, and fails without the check of the term in `Intake`.
