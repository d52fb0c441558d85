# Q3. An alert that arrived during a backup was a repeat for ever

Found by the tester of the operator's tools, a model. It is the same bug as [E1](E1.md).
