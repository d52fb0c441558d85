# New certificates did not survive a loss of power

Found in [the climb](../climb.md).

- **Showed.** All three coordinators lost power three minutes after `forkline certs` had written their files. None started again: each certificate was empty.
- **Cause.** The files were closed, and never synced.
- **Fix.** Each file and its folder are synced. No test in CI can lose power, so `strace` checked the calls.
