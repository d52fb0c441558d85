# Eight of 1,000,000 seeds fail (open)

Found by `forkline sim --from 500000000 --seeds 1000000` at 37486c42. **None is traced**, and none has a marked test. `forkline sim --replay SEED` shows each.

| Seeds | Rule |
| --- | --- |
| 500177764, 500429231, 500561945, 500752953, 500809498 | Retries end with `retry_for`. All are of reads. |
| 500519850 | A `Retry-After` is kept, by a read. |
| 500382526 | Everything finishes once the faults stop. |
| 500027198 | A workflow that throws stops no other. |
