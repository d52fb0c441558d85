# A shared key's window has two bounds

## The problem

One date decided both "share this write" and "do not send yet". A late date swallows a page, and an early one repeats it.
[V38](bugs/V38.md) improved the estimate, and still left a paused worker and a slow line.

The simulator missed the rest, since it measured a window from the time of its record. Measured from the tool's true reply,
with 250 ms to spare, 55 of 104,000 seeds of release 0.3 failed. Their traces showed a new case: after a resend to a tool that
deduplicates, the window ran from the resend's reply, although the first attempt had taken effect.

## Options

| Option | Result |
| --- | --- |
| Ask the worker again, and take the earliest answer (`LateSuccess`, in `4cd04b30`) | The 55 seeds. It also kept a success out of the log for up to 0.5 s, in which the loss of the leader made a doubt. |
| Two bounds, with the release alone as the earlier | It mends all of 31 seeds that were tried. But the bounds then differ by the tool's whole time, with no fault at all. |
| Two bounds, with the release plus the tool's time, in a simulator whose workers told of no stalls | 27 of the 31. The other four had a paused worker, whose pause passed for the tool's time. A real worker leaves that out. |
| The same, with simulated workers that report their stalls | Chosen. 24,000 seeds passed at once, 20,000 of them new. |

- The earlier bound is the release plus the tool's time. If another attempt may have been applied, it is the first release.
- The later bound is the report's arrival, less its age.
- A claim shares only if it came before the earlier bound plus the window. A later one waits for the later bound plus the window, and sends its own write.

## What each part gains

Each planted bug takes one part out, and the simulator must find it.

| Planted bug | First seed that fails |
| --- | --- |
| `share-a-key-by-its-latest-date` | 1817, counted from 0 |
| `date-a-key-by-its-resend` | 98 |
| `free-a-key-by-its-earliest-date`, which repeats a page | 231 |

## Costs

- A claim between the bounds pages late where it might have shared. It waits for at most the distance between them: one commit and one round trip, or else as long as the fault lasted.
- A person's "not applied" is believed, even a forced one. Otherwise a resolve after hours would leave a window in which nobody shares.
- Until a cluster has format 6, it stores only the later bound, and no longer asks twice. So during that upgrade a paused leader lengthens a window by its pause.
- A receipt and its write have one more number.

## Receipts from before the time was set back

[UD1](bugs/UD1.md)'s rules were applied only when a claim came, so an unused key held again once the time had caught up. They are now one function, `SetBack.redated`,
which turns such a receipt into one of unknown age that ends no later than a window after its leader began. The rules for keys of release 0.1 then do the rest, and three special cases went.

A new leader also finds those receipts and logs their new dates. To scan at every election would cost seconds for a million keys, just when the cluster is weakest.
So it scans only if its node had reached a later time before its start, or the cluster was restored. If every first leader after a set-back is restarted before its scan ends, a claim is still judged rightly, but an unused key holds once more.
