# Guessing lengthens the median wait at a nearly full server (open)

Found by `forkline lab sweep --runs 500 --seed 60001`.

- **Shows.** At 556d39de, four runs pass 1.05 times `parallel`'s median. All are at least 85% busy. The worst, seed 60428, starts with a burst and has 1.56 times.
- **Cause.** Not traced, and no fix was tried.
- **Test.** The last of `SmallServerTest` is marked.
- **The tail.** The worst p99 is 5.4 times, at a server that shrinks and drops calls (60263), where 76b0e516 has 5.7. Seed 60217 went from 0.86 to 3.2 times, which is not traced either.
