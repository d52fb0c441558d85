# OT5: a quiet namespace waited behind others' costly expressions

- **Found by.** A tester of the fixes, a model.
- **Showed.** With a heap of 1 GiB, `size()` of a 1.1 MB reply took up to 4.2 s beside other namespaces' regular expressions, and 0.1 s alone.
- **Cause.** HE1's room knew no namespaces. A search took room for work that builds nothing, a parse for the worst text of its size, and a waiter never took room that came free.
- **Fix.** A namespace gets room only while it leaves twice its holding free. Waiters take what comes free, and namespaces take turns to go beyond the room. A leader's own thread goes first. A search takes no room, and a parse takes it by the values that its text has.
- **Cost.** One namespace gets a third of the room, where it got all. An evaluation that finds no room still waits for the one that is beyond it, which cannot be interrupted.
- **Test.** `EvaluationRoomTest`.
- **The case again.** In one run the quiet namespace ended 70 workflows, the longest in 0.8 s, against 17 and 21 before.
