# GW4: on a slow line, thousands of waiting outcomes jam the link

- **Found by.** A tester of pools, a model. It is what the fixes of [FW3](FW3.md) and [XP3](XP3.md) leave.
- **Showed.** At 512 kbit/s, of 20 workflows with 2,000 writes and replies of 530 bytes, 16 to 19 had not ended after 153 s. Between 115 and 175 writes went in doubt. With replies of 480 bytes, all ended in 65 s.
- **Cause.** An outcome of over 512 bytes waits as a parcel, and its worker says each second, in a plain `WriteOpen` of 37 bytes, that it is open. Those pass the parcels, and in their thousands leave them no room.
- **Tried, and undone.** To send `WriteOpen` only when the leader asks. All 20 workflows then ended in 58 s, but 1,401 writes went in doubt. The unasked messages had kept the leader from asking, and now its inquiries jammed the other direction, with 644 kB queued.
- **Fixed in 0.4** by [staging](../staging.md): the gateway answers for a waiting outcome, and the line carries nothing about it. The 2,000 writes take 24 s, and 6,000 take 66 s. Tests: `PoolLinkTest`, and the planted bug `doubt-a-write-on-its-line`.
