# F403. On a busy link, an approval took effect and got 503

Found by a tester of the fixes. It came with [F612](F612.md).

- **Showed.** With heaps of 256 MiB, 2,400 long polls were answered at once. Of 120 approvals at that node, 31 got "Its leader was lost", with no fault.
- **Cause.** A busy link dropped every large answer, that to a change too. A second try was then refused, which had to be reported as unsure.
- **Fix.** It drops no answer to a change for that reason. Those are as many as the requests that nodes have open.
- **Test.** `FullLinkTest`, whose fourth answer is dropped without the fix.
- **Limit.** A change is known by its try's number, which is sent only once an upgrade has ended.
