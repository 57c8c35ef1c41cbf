# What a small or failing disk costs a node

The aim was that such a disk costs a node time, and never its ledger or its life. A model held the code against each part of that.

| Aim | Verdict |
|---|---|
| A node has a ledger, or is fetching one. | Done. The state is `Bare`. |
| One pure function plans the room. | Done, as [two](disk-plan.md): `budget` and `plan`. |
| Damage is mended when it is seen. | Done for snapshots, [batches](bugs/damaged-batch-stops-a-start.md), [blocks and entries](bugs/damaged-block-or-entry-stops-a-start.md), and the archive. Not done for [an old block, or one that no peer has](bugs/damaged-block-is-never-fetched.md), nor for [a log's header or missing file](bugs/damaged-header-of-a-log-stops-a-start.md). A damaged receipt index or `incidents` needs the operator, and a failed write to a log stops the node until it is started again. |
| Tests sweep the disk's size, and fail each read and write of each file. | Done for sizes, and for every call on a snapshot, a saved head or a batch index. Logs get flipped bytes, bad sectors, and power cuts between writes, but no sweep that fails each call of a whole node. |
