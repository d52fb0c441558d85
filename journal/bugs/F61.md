# F61. Serial mode committed a read from before its turn

Found by the promises checker, run by a tester of the core.

- **Showed.** A leader with no majority made two reads that it could not commit. Its successor made the first again, and took the old reply for the second, so the later step showed the older world.
- **Cause.** An adopted call was judged by `fresh_for` alone, in every mode.
- **Fix.** In serial mode, once a step has used a reply from some term, the calls of earlier terms are dropped. The term is not logged, so a third leader also drops a call that was sent before the last step was confirmed. A refusal's pause is kept either way.
- **Test.** `SerialAdoptionTest`, whose stories of a second and a third leader failed before.
- **Case.** The finder's script holds, 1 run of 1.
- **Found again.** A tester of the core showed the third leader's case on real processes, on a build from before that fix. That script now holds too, 1 run of 1.
- **Cost.** Such a read is made again. A third leader allows for the 0.4 s by which clocks may differ, so that it starts no job twice.
