# Which tool a running workflow calls

## The problem

A workflow kept its runbook, and called each tool as it was at that moment. So a mended `url` helped at once, but an old runbook could meet a tool that was written for its successor.
One `apply` that moved a filter from a tool into its runbook made a waiting workflow send `DELETE /pods` with no filter ([Z1](bugs/Z1.md)). `apply` sent one document at a time, so one
that was stopped left the same pair for new workflows too ([F517](bugs/F517.md)). Four earlier fixes had each improved the order of an undo.

## Options

| Option | Why not, or why |
| --- | --- |
| An atomic `apply` alone | Mends F517 and leaves Z1. |
| Pin the whole tool to the workflow | No wrong request, but "hold, mend the tool, release" no longer works, nor does moving a server. |
| Pin the request to the workflow's start | The same loss for a mended `path`, which is the commonest mend under a hold. |
| **Atomic `apply`, and a retired version keeps the request of the tools that stood beside it last** | Every request that is made was once in the catalog beside that runbook. A mend reaches all workflows of the current version. |

None was timed. Choosing a tool costs two more map look-ups, and a cache look-up for a retired version.

## Rulings

- **Where the record lives.** On the kept versions it would have gone after 20 edits, or with a deletion, and a workflow would have gone back to a request that had been mended.
  `RetiredRunbooks` is apart from those, holds each former tool once, and has its own bound. Past that, a workflow makes the request with which it began, which also stood beside its runbook.
- **A `url` is half address and half request.** `url: /shop/pods` can become `url: /` with a `path`, and the old request under the new `url` would then be `DELETE /`. So only the scheme, host and port are current.
  The first rule took any change of the `url` alone for a mend. A tester changed `/scale/by` to `/scale/to` with its runbook, and an old workflow scaled to 1. The second rule asked whether both versions
  wrote the same `args`, and the tester changed an input's default instead. Both inferred. Now the catalog goes by what was done: a `url` that changes by itself, with no caller, is a mend (`UrlMends`).
- **`max_rate_per`** names an argument that the old steps still pass, so it counts as used. The limits are the current ones.
- **Headers** can pick an operation (`X-Amz-Target`) or a tenant. Only credentials are current. A key written out in another header than `Authorization` stays old, and fails aloud.
- **Declarations** such as `deduplicates` may be true only of the new request, which may carry the key in its body. With a changed request, only what both definitions declare counts.
- **`affects`, `fresh_for`, `share_for` and `never_guess`** were first current if the request was the same. A tester renamed a read in one `apply`, and the old version's read passed the write and paged. The stricter of the two now always counts.
- **A field that is added later** is part of the request unless `RequestShape` lists it, which is the safe side.
- **Staleness.** A change carries a digest of the neighbours that it was judged with, and is judged again if one has changed.

## What cannot be told apart

A tool that is put by itself is a mend, or the first half of a change made by hand. It is taken for a mend. It is refused if it would drop an argument that a caller passes, or a parameter that it has always sent.
The same holds for a `url` that is put by itself after its runbook was. A new host is the same server moved, or another vendor's. It is taken for a move, so another vendor needs a tool of another name.

`Ties`, `Undo`, `Rollout`, `ProgramSize` and `allow_unused_args` are gone.
