# A growth stayed in `founding` when round trips passed 400 ms

- **Cause.** `Grower` dropped each report that took over 400 ms. With that mended, every seal was given up: it is dated when it is proposed, and half of its 2.5 s passed before any shard had stopped.
- **Fix.** A round waits 2.5 s, or until a seal is overdue, and ends as soon as its answers suffice. A seal gets three round trips more, and 1.5 s at most. `waiting_for` names a coordinator that does not answer.
- **Test.** None here. Behind proxies with round trips of 440 ms, an idle cluster grew in 21 s, in one run.
