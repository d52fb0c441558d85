# F41. A late first try was made after the second was refused

Found by a tester of the fixes, a model.

- **Showed.** A deletion waited in a paused coordinator behind a proxy. Its second try got 404. The tool was then created, and the first try deleted it.
- **Cause.** [A2](A2.md)'s note was logged only after a try that was accepted.
- **Fix.** Before a repeated try gets a 4xx, its refusal is noted in the log, wherever it arose: in the catalog, in a check of a definition, or for want of the namespace. The metadata leader then accepts no try of that request. The note has an id of its own, since under the command's id a third try would get 200, as a repeat. So nothing new is stored.
- **Elsewhere.** A namespace's deletion had no id at all, and a change of members was checked only by the node that was asked. Both now carry the id to the leader.
- **Test.** `LateCopiesTest`, `LateMemberChangesTest`. They fail with the leader's checks taken out.
- **Cost.** A repeated try that is refused takes one more round and an audit entry, and gets 503 while the metadata group has no leader. A leader of an older release does not know the note.
