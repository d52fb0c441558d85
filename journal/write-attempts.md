# A write is a list of attempts

## The problem

A write's state had six stages and six flags. "Can this have taken effect?" had seven answers: `isUnsure`, `mayFail`,
`mayBeWithdrawn`, `isRefuted`, `hasNeverLeft`, `WriteDriver.mayBeApplied` and `StepWrite.sending`. Two more turned up, in `Writes.isUnknown`
and `isInDoubtForItsKeyAlone`. Each was a different formula over the flags, and nothing said why they differed.

## What was chosen

`WriteAttempts` is the list, and `effect` the one function. The first guess was that the seven were one question, asked sloppily. They
are not. Four of them trust a refusal to different degrees, on purpose. But the degrees form a ladder, so each attempt has
one caveat, each decision names the worst that it accepts, and the rule is a table of four rows. `hasNeverLeft` asks
whether a byte has left, which is another question, and `mayBeApplied` only looked at the stage.

| Option | Why not |
| --- | --- |
| One answer for all four decisions | It changes behaviour. The strictest would stop retries after a late 503, and the loosest would fail a doubted write. |
| A second stored record for format 6 | Every store, the growth's export and the oracle would handle two kinds of write, for as long as 0.3 may read the log. |
| A hook in the codec, so that only the new record exists in memory | Both encodings and `ShapesTest` would need it, for one record. |
| Derive `firstAt` and `lastSentAt` from the list | They are bounds that also cover attempts which a restore has lost. |

So `Write.State` keeps its flags, as a summary that only `OlderWrites` reads, and gains the list in format 6. The flags can go
with the last release that upgrades from 0.3. Ended attempts are folded into one entry from the fifth on. `OpenTimes` went, since
the attempts have their times. A refusal of a write carries its status. A 0.3 worker's 422 is still known by its words, in `OlderTexts`.

Each move now checks that the new stage claims no more than the attempts prove.

## How it was checked

`write.pml` came first. It now checks the function itself against the tool's true effects.

Commit `5b3b7a26` has both machines. There each move is made on the old one, the new one, and the new one after a trip through
format 5. Every answer and state is compared, but for fields that no code reads at that stage.

Seeds 0 to 999,999 ran so, before that commit was rebased from `9b9ca21d`, so some tell other stories on it. They made 45.5 million moves that changed a state. The comparison then in use flagged 62 seeds, all for `clearedFor`
of an applied write, which nothing reads. With that field left out, those 62 ran again and agreed. No other seed differed.

41 seeds broke a rule of the oracle, with both machines agreeing.

| Rule | Seeds | Finding |
| --- | --- | --- |
| A write fails only when refused | 33803, 58240, 67207, 263004, 319256, 489020, 568974, 584234, 635040, 651322, 733278, 826504, 897134, 924028, 955318 | In the two that were traced, the oracle did not know that an undo fails once its tool has moved to another pool. It does now. |
| A cancel ends as cancelled; undos go last first | 181940, 270225, 809227; 513256, 893836, 927478 | [Two bugs](bugs/parked-undoing.md), both mended. |
| A group shows all its members | 657717 | A resume's deadline passed just as it won its lock. The oracle excuses that only before the lock is logged. [Traced later](bugs/three-seeds-of-write-attempts.md). |
| Retries end with `retry_for` | 324133, 747162 | A resend to a tool that deduplicates waited until the tool's time-out for the attempt before it, and that wait used up no retry time. It breaks no promise about effects. [Traced later](bugs/three-seeds-of-write-attempts.md). |
| A read is fresh | 975911 | It was sent at its turn, and answered after a growth had moved its workflow. [Traced later](bugs/three-seeds-of-write-attempts.md). |
| Copies of reads | 58613, 70343, 119385, 124425, 142697, 434798, 636135, 717620, 797389, 925006, 973736 | Not about writes. |
| `max_rate` and `Retry-After` of reads | 176938; 180579, 521648, 816022, 940606 | Not about writes. |

`RandomMoves`, in the same commit, drives the machines alone, and so reaches lost majorities, which the simulator lacks. It found
what the simulator's seeds and the stories had not: after a person's answer, the first draft forgot that an attempt had never left (14 of
100,000 seeds). With that mended, 300,000 seeds differ in one way only, 1,343 times, and there the old machine was wrong. After
a lost majority, a write that this cluster had never sent could be written off with force. The old machine then took it for never sent for good,
so after a refusal it could follow a new definition of its tool. The new one keeps its definition.

The simulator throws its planted exceptions from `Catalog.format()`, so a change in how often that is called tells other stories.
With that one throw taken out, the whole traces of 1,600 seeds were the same before and after, line by line, with every timing.

## What it costs

A `LoneLeader` ran workflows of ten lone writes, with no network or codec. The host was overloaded, so its times (6 to 11 µs a write, old and
new alike) are void. Allocation is not:

| Code | Bytes allocated for a write |
| --- | --- |
| Before | 13,500 to 13,900 |
| The list, as first written | 18,100 to 18,300 |
| With [the one turn and the lifecycle](one-write-turn.md) | 18,400 to 18,800 |
| With a step's timing worked out only at its end, and no summary or review where nothing can have changed | 13,200 to 13,500 |

A write logs as many records as before. In format 6 each holds the list too, which for a plain write repeats one intent.
The list and its migration added about 240 lines net, where the review had guessed that 500 would go. The turn took out 230, and the last code for formats 3 and 4 another 180.
