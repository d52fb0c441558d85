# VO3: replies that 76b0e516 took became doubts, with no upgrade step

Found by the tester of the operator's tools. They came from our fixes of [WI5](WI5.md), [WI6](WI6.md) and [HE4](HE4.md).

| Reply | Now |
| --- | --- |
| A write's XML whose root is `<form>` or `<title>` | It completes, if it has both an XML type and an XML declaration. |
| A line break after a compressed stream | It is read. |
| Zeros after one | Still refused, since they can be a later member that a crash has blanked. It has an upgrade step. |
| A write's plain text that quotes HTML | Still a doubt, since a gateway's page looks the same. It has an upgrade step, as has the bound on headers. |

**Tests.** `UnusualRepliesTest.aWriteCompletesOnXmlThatSaysSoTwice` and `CompressedRepliesTest.aLineBreakMayFollowTheEnd`, seen failing. The tester's case still fails on its first row, by design.
