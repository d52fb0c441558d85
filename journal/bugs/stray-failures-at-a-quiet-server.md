# Stray failures at a quiet server slow every later workflow (open)

- **Showed.** `forkline lab incident --coordinators 3 --seed 140001 --set rate=0.155 --set warmup=2000 --set measure=9000 --parallel` has a median of 15.0 s, where 0.3 has 12.1 s. With guesses it has 9.95 s against 9.45 s, and seed 140011 has 10.29 s against 9.43 s. No answer is wrong.
- **Trigger.** The tools have no limit, but 0.3% of reads get a 503 and 0.1% of calls lose their reply. With `fails` and `loses` at 0, those three medians are 12.1, 8.5 and 8.7 s. With only `fails` at 0 the first is 13.1 s, and with only `loses` at 0 it is 15.1 s.
- **Cause, reasoned and not traced.** A chance failure near the highest load that a quiet server has seen passes for its limit. From then on `ServerGate.hasBeenFull` holds, so early reads keep to the window, writes wait for them, and there is no discount. A quiet server seldom gets the load that would refute it.
- **Next.** Trace it. It was found too late to change the gate for 0.4, and has no marked test.
