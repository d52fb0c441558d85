# F408. A node that has just started refuses a preparation with 400

Found by the promises checker (V70). **It is open, and has no test.**

- **Showed.** Twice in 2,828 requests, a coordinator that had run for some seconds said that a preparation needs an upgrade. The cluster had format 3.
- **Cause, by reading.** A node with an empty disk takes the format to be the first until it hears from the metadata group. It should answer 503 until then.
