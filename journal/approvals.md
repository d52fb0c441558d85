# Approvals that reach the right person

## The problem

In a platform team's trial an approval told nobody, so its runbook needed a write before it. That message had no link, the starter
approved their own workflow, and nothing counted the approvals that waited.

## How it meets the rest (written before the code)

| Meets | Rule |
| --- | --- |
| A restore | An approval that waited in the backup is not announced again. One that a restored workflow comes to may have been announced by the old cluster, so its notice waits for a person, like `on_failure`. Who may decide is in the logged phase. The question that a restore itself asks has no approvers. |
| A growth | The address and the earlier starters are in the submission, the deciders and an owed notice in the progress, and a sent notice is a write. All of those move already. |
| An upgrade | A runbook that uses any of it gets 503 until format 6, and only such a runbook's workflows store the new components. `workflow` has a `url` only in a runbook that names it, so one that passes `workflow` whole means what it did. |
| A hold | The notice is a write, and waits for the release. A hold on an included runbook covers its approval's notice. The approval itself can be decided meanwhile. |
| A deleted namespace | A waiting workflow keeps its namespace from being deleted, as before. |
| A step | Nothing is added. A runbook without these fields pays one test of a flag when it starts. |

## Choices

**The notice goes through `Lifecycle`, like `on_doubt`.** It is logged in the batch that logs the waiting phase, as a write or as owed, and a leader that finds that phase sends none.
The other way was a hidden write step before the approval. A chat tool that is down would then have kept the approval from being shown, and the step would have had an entry.
A notice that is still owed at the decision is sent all the same. Dropping it would make its arrival turn on a race.

**The leader judges who decides,** from `Deciders` in the logged phase and the groups in the request. The API node would have needed the workflow's own version of its runbook, and a second round trip.
Lists and the console read the same record.

**The address is stored with the submission,** so that all leaders evaluate a step alike, though their configs differ during a rollout. A resume keeps it, as it keeps `workflow.id` for its steps.

**An approval with `notify` may be included,** unlike a runbook's own notices, since it belongs to a step. A shared "ask a person" runbook is its likeliest use.

## Checked

Three coordinators were each killed once under 3,357 workflows with two notifying approvals each. All 6,714 notices arrived, and none twice.
The simulator's scripts do not use these fields yet. `ApprovalTermsTest` tells the races as stories.
