# A silent cache gave a scout's reply to the real read

Found on real processes, minutes after scouts were first built.

- **Showed.** Behind nginx with a plain `proxy_cache`, 16 of 20 workflows committed the state from before their own write, and paged.
- **Cause.** We took a reply without `Age` or `max-age` as proof that there was no cache, and `no-cache` as a way past any other. nginx sends neither, and ignores that header. Our own test used Varnish, which sends `Age`.
- **A first fix, which fell short.** A GET was scouted only if its replies forbade caching. But before the write the thing may not exist, and nginx kept that bare 404, which only a scout had ever seen: 4 wrong pages in 20.
- **Fix.** No GET is scouted. The contract lets a read be scouted and does not demand it, and rule 3 outranks that. Caches do not keep other methods by default.
- **Not chosen.** An empty parameter on the scout's URL would give it another key in most caches, and keep the gain for every GET. It is no proof, since a cache may drop or sort the query.
- **Cost.** Kubernetes and other APIs that read only by GET get no scouts.
- **Test.** `CachingProxyTest` now hides Varnish's `Age`. The planted `scout-through-a-cache` is the old rule.

## The same without a scout

Release 0.2 has it too. A GET left on the guess that a write would be skipped, the write ran, and nginx answered the second GET with the first: 10 wrong pages in 10 restarts.
A GET or a job now passes only an `end` on such a guess, and a hint passes nothing else either. After any other read has, its workflow's reads carry `no-cache`.
`GuessingTest.aGetDoesNotPassAWriteOnTheGuessThatItIsSkipped` and the planted `get-past-a-guessed-skip` cover it. Any other earlier call can still fill such a cache, which is a stated limit.

## The same through a 303

A 303 makes a POST a GET. A reply that came so already stopped its step's scouts, but not a call on a guessed skip, and only after the first such reply.
Behind nginx, 10 of 10 restarts paged wrongly, whether the tool always redirected or only for the restarted pods. In `parallel` mode none did.

Now the leader marks a POST that leaves ahead of its barrier, and the worker does not follow a 303 for it. That attempt counts as refused, so the real one follows. Both runs then paged 0 of 10.
A rejection would have been cheaper for the server's gate, but a later leader would commit it. So that the gate does not see a refusal for each workflow, a step whose reply has shown a cache no longer passes a barrier on a guess at all.

`GuessingTest` failed before. The tests in `GlimpseRuleTest` and `ToolCallerTest` need the new field to compile.
