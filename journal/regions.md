# Surviving the loss of a region

**Problem.** Forkline is needed most when a region is down, and then had only a backup file. A cluster stretched over three regions survived a trial, but only with
`zone` set to the region. With zones as the manual shows them, 13 of 24 shards had their majority in one region, and nothing said so. A shard led in the far third region waited 1.1 s longer.

**The shape.** One cluster, with five replicas as 2+2+1 over two big regions and a witness. A standby cluster would repeat pages. A witness without data could not be safe: it
and one big region commit alone, so it may hold the only copy that is left.

## How regions meet the other features

Written before the code.

| Feature | Rule | Why |
| --- | --- | --- |
| A restore | Regions, witnesses and `replicas` come from the new configs. `lead_in` starts empty. | Placement belongs to machines, and a restore is often into other regions. A backup needs no new field. |
| A lost majority | Nothing is rebuilt, and `lead_in` stays. | Such a group cannot commit a change of members, and a guess at its log needs a person's consent. |
| A growth | New shards are placed by the same cost, with the replicas that are wanted by then. During an outage they go on what runs, and move later. | A growth that waited for a region could not relieve the one that carries everything. |
| An upgrade | A node tells its region only to peers that read format 6, and the metadata takes it only at that format. Until then all are in `default`, nobody is a witness, and the placement cannot be set. | The lineage is a digest of the topology's text, which a node of 0.3 must compute alike. So regions can be set in the restart that upgrades a node, and all count at once. |
| Three replicas to five | The founding number stays in the topology, and the wanted one is beside it. | The founding number is also the floor under which a cluster takes no work. Raising that would refuse every submission until the last move had ended. |
| A hold | Nothing changes. A region that is cut off loses its leases in 4 s, and a hold is answered only after that. Holds stop no move. | Moving a replica sends no write. |
| A deleted namespace | A returning replica either catches up and erases it, or was replaced and is deleted whole. The witness erases like any replica. | Until its region returns, a lost disk still holds the data, as any dead node's does. |
