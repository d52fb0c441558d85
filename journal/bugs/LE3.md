# LE3. During a growth, a namespace at 70% of its quota was told that it was full

Found by the tester who followed the others' leads.

- **How it showed.** With 700 workflows under `max_live: 1000`, 2% of submissions across three growths got 429.
- **Cause.** A child's first count was added to its parent's last, which still had the workflows that had moved.
- **Fix, test and cost.** Those of [RE4](RE4.md).
