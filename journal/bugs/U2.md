# U2. A resume repeated or lost writes, and passed a guard

Found by trying the product as a new user would. The same bug as [C2](C2.md).
