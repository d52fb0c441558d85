# U3: a pool's write with a step's time-out stalled for a minute or more

With no fault, such writes showed a fresh `sent_at` and did not reach their tool for 30 to 85 s. They also had a secret, so the go-ahead was the first suspect, wrongly.

A step with its own `timeout` asks its worker about the attempt at once. The write was still waiting to hear that worker, so the inquiry came first, and the worker rightly promised never to send it.
Each new attempt met the same end. An inquiry now waits behind its write. `HostilePoolTest.noInquiryOvertakesAWriteThatWaitsToHearItsWorker` checks it.
