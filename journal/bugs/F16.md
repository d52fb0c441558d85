# F16. A coordinator that had just been removed gave wrong answers

Found by the second tester of the operator's tools. It is [M10](M10.md). It needs no cut. The tester's script passes, 1 run of 2,022 rounds.
