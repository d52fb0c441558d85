# The testers' leads about reads, the API and the command line

Each run was made once, on real processes, unless it is a test. The other leads are under [writes](leads-of-writes.md), [disks](leads-of-disks.md) and [workers](leads-of-workers.md).

| Lead | Verdict |
| --- | --- |
| A lost copy outlasts its step's own `timeout`. | [Mended](bugs/CR4.md) |
| A cancel's body in YAML | [Mended](bugs/cancel-ignores-a-dry-run.md) |
| A cancel with `?dry_run=true` | None, by reading: every route refuses a parameter that it does not take. |
| A comment in a cancel's JSON | None. With `dry_run` it got 400, and without it 200. A cancel takes any other body on purpose. |
| The advice to look at a doubt's sender omits `-n`. | Mended, with no test |
| `run a=1 a=2` | None. The workflow got `"2"`, as a field also overrides `--input`. |
| The exit code of `run` | None. It was 0, 3 and 4 as the manual says, and 3 with `--json` too. |
| A resolve with 1.8 MB of tiny objects takes 5 to 7 s. | Not reproduced on a lone coordinator on busy cores. 600,000 empty objects took 0.6 and 0.4 s, and 135,000 with different keys 1.1 and 0.4 s. A shared key and three coordinators were not tried. |
| A shared key has only its sender's window. | True, by reading, and the setting as documented: the window follows the write, and a sharer makes none. To lengthen it would swallow pages of the runbook with the shorter one. The manual now says whose it is. |

## Not settled

- Members of a group might show each other's large arguments on a replica that lags. Its finder's three runs did not show it, and no more were made.
- Eight doubts about a pool's worker, in a fault run whose record was not kept. Its finder's 725 later writes had none.
- That `database-locks` reports `ended: true` without reading the reply was not looked at again.
