# X3. A stalled reply froze other namespaces' calls

Found by a stress test.

- **Showed.** Pages with replies of 12 bytes waited for a minute, or went in doubt.
- **Cause.** Room was taken for bytes that never came, and any reply with an `output` asked for 4 MiB.
- **Fix.** A reply keeps its unfilled room only while it would fill it within 4 s, and otherwise asks as it comes. When room is short, a small reply is tried first, and needs none if its output is small too.
- **Test.** `StalledRepliesTest`, both cases of which timed out before. Both original cases hold.
- **Cost.** Such a reply is evaluated twice. A reply of over 32 KiB still waits while others' bytes really fill the room.
