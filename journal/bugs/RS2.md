# RS2: after a restore, a resume sent a group's member that nobody was asked about

Found by the tester of backups and restores. One member of a `together` got `send_rest`, while a hold kept the other from asking until the deadline. The resume sent that one unasked, and its key paged twice.
Simulator seed 90018196 showed the same lost mark in a parked workflow.

- **Cause.** `send_rest` clears the whole workflow. Only the running turn noted that the other members must still ask, and a resume went by the workflow's clearance alone.
- **Fix.** The word itself marks the open members (`ProgressLog.clear`). A resume, and the warning in the error, go by the members' records (`Progress.hasUnaskedMember`). The last release stored those too, so workflows that have failed already are covered.
- **Not chosen.** To take the clearance back when the member is stopped. A later word on another member would grant it again, as one of the stories shows.
- **Test.** `UnaskedMemberTest`. Four of its five stories failed before; the fifth guards against asking twice.
- **Cost.** Such a resume asks about each of its writes. So does that of a workflow that ended while parked, even if all its open members had had their word.
