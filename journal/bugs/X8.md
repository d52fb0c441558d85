# X8

Found by a stress test. It is the same bug as [X5](X5.md). Its window was learned while the server had room, and never fell.
