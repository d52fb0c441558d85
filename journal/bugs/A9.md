# A9. `resolve --all --applied` failed workflows for good

Found by a review of that code, by a model. It is the same bug as [U5](U5.md).
