# C8. The store deleted the program of a workflow that had just started

Found by a review of the decision core. It is [S11](S11.md).
