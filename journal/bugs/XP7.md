# XP7: a cancel does not withdraw a pool's write that waits for its line (open)

Found by the tester of the second fixes of slow lines.

- **Shows.** At 512 kbit/s, about half of 250 pages left after their cancels had been answered, up to 10.6 s later. After a hold, none did.
- **Cause.** The coordinator that has a pool's link knows of holds, but not of another leader's cancels. In 76b0e516 those bytes were in the line's buffers instead, so by reading they left too.
- **Promise.** A write that was released before a cancel may still arrive. But one that waits in a coordinator is said to be withdrawn.
- **No fix was tried, and it has no test.** It was found within the last hour before the release.
