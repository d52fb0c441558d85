# F97. A firing that had got only 503s counted as answered

Found by a tester of the fixes, a model. [F67](F67.md)'s last fix left it.

- **Showed.** A firing got 503, and again after its relapse had run. Once a third firing had come, it was a repeat, and never ran.
- **Cause.** Its retry was noted as a start time of the second firing, and so counted as answered with that. The fixer had seen this, and wrongly let it pass as too rare.
- **Fix.** A start time with an id of its own does not count as answered. That id stops a repeat.
- **Test.** `FiringsTest`, which failed before.
- **Case.** It holds, 1 run of 1.
- **Cost.** None.

For the same reason, that firing's resolved notice ended the second one, whose next restart could page again. That was a lead, and was not tried on a cluster. The notice is now ignored, and its test in `FiringsTest` failed before.
