# Y11. JSON was decoded by a wrong label

- **Showed.** JSON in UTF-8 under `charset=ISO-8859-1` was committed as `ZÃ¼rich`. `charset=utf8mb4` and `Content-Encoding: UTF-8` failed the read.
- **Cause.** The label was believed before the bytes were tried.
- **Fix.** Valid UTF-8 is read as that if it is JSON, or if its charset or coding is none that exists. Other text keeps its declared charset, and `br` is still refused.
- **Test.** `ReplyReaderTest.jsonInUtf8IsThatWhateverItsLabel` and `UnusualRepliesTest.aCodingThatIsNoneIsPassedOver`, which failed before.
