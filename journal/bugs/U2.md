# U2. A resume repeated or lost writes, and passed a guard

The same bug as [C2](C2.md).
