# One turn for writes, and one lifecycle

## The problem

Writes that went one at a time and writes that went side by side each had a turn, a place, a list record and a check of a
begun step. `ParkedRun` repeated `Run`'s cancel, deadline, notices and ending. A fix had to be made twice, and was sometimes made once.

## The turn

There is one `WriteTurn`. A lone write is a group of one, and a plain `for_each` has batches of one.

| Option | Result |
| --- | --- |
| Log every write as a group's member | Not built. A lone write would log its reply twice, and release 0.3 could not take over a list. |
| One loop, and two layouts of the log behind `WriteRecords` | Chosen. |
| One opaque id for each doubt | Not built. Users send the numbers, and those were to stay. |

The review guessed that 1,000 lines would go. That needs one layout and one wording of errors, and both are things that users or release 0.3 see.

## The lifecycle

`Lifecycle` has the stop, the deadline, the notices of doubts, the owed notice and the ending. `Run` and `ParkedRun` are its two steppers.

One path is not shared. A running workflow may log that it owes `on_failure`, and end later. A parked one must not: the next leader might be able to run
it, and would end it without showing its last writes, which a resume would then repeat. So it waits until its notices are ready, and ends in one move.

One corner changed, since a parked workflow that inherits an owed notice now ends as a running one does. If it is cancelled, it shows no error. Its
`on_end` gets the note about a restore, and its error has that note once where it could have it twice. That also mended [a wrong status](bugs/parked-undoing.md).

## How it was checked

The simulator's whole traces of 3,200 seeds were compared before and after each change, with every progress and timing, as in
[write-attempts](write-attempts.md). All the stories had passed on the same drafts.

| Change | Seeds that differed | Why |
| --- | --- | --- |
| The turn | 6 | An empty list's time of sending, and one wake-up less after a stop. Both were put back, and those six then agreed. |
| The lifecycle | 3 | One is the corner above. In two, a batch is cut at another fact, since a dry run logs its last progress once and not twice. |
