# ON5 and CL7 a, b: a request ignored what it was told

- **Found** by two testers of clients. A DELETE with `if_held_at` in its body lifted a newer hold, and `"dry_run": true, "dry_run": false` ran for real.
- **Cause.** Only the bodies of PUT and POST were read, and a repeated name kept its last value.
- **Fix.** The body of a DELETE, and one that a GET announces, is read and may have no field. A repeated field is refused, and so is a query parameter with two values. Inside an input's value or a resolved output the last key still counts, as in a tool's reply.
- **Cost.** One more pass over each JSON body, not timed.
- **Tests.** Two in `MistakenRequestsTest` failed before.
