# No peer extends a wait

## The problem

Four directed attacks in the simulator showed that one peer could hold a node up for as long as it liked.

| Attack | At `a82e196` | Cause |
|---|---|---|
| A proposer drips one shard every 250 ms | no payments for 6 minutes | Each shard put the pull off by 350 ms, even after the commit |
| A proposal for a later round names an orphan and drips junk | a committed payment was dropped | The same timer, which lived on the batch and so outlived the proposal |
| A carry block comes with its batch inline, to cold joiners | 10.3 s to the first block | An empty list of batches to fetch read as "only checking is left" |
| A guest drips a snapshot | 7.5 minutes out of the chain | Any download switched the fetching of batches off |

Three more were suspected. Tests in `internal/lab/sim/seats_test.go` showed them, with 4 validators and 24 seats of the least stake, or one guest.

| Suspicion | Before | Now |
|---|---|---|
| Sources are drawn by seat | 26.9 s to fetch 20 batches | 0.9 s |
| Relays are chosen by seat | no batch got through by shards | no round fails |
| A guest alternates two snapshots and sends neither | 4.0 s to fetch 100 batches | 0.5 s |

These are simulated times, of one seed each. The last was milder than suspected: the old code fetched batches in the 200 ms between two attempts, so the guest slowed a node down but could not stop it.

## What was chosen

- **The wait belongs to the proposal, not to the batch.** Only the present round's fresh batch is waited for, while shards keep coming, and for 700 ms at most. The pull then runs beside the shards. A cap of 2 s on the old timer passes the first two tests too, but it would give every hostile proposal another 2 s, and the round's deadline comes sooner than that.
- **A committed batch gets 150 ms from the commit**, and only if its own proposal's shards are flowing. No grace at all is simpler, but the slowest third of the nodes are routinely a moment behind the quorum, and each would fetch the whole batch again. This is reasoned and not measured. An orphan gets no grace.
- **`Checking` is worked out from the batches**: the body is here, and so is its parent's or the parent is stored, and no snapshot is on its way.
- **`Arriving` needs shards that are flowing, or a first pull from another peer than the proposer.** I first gave it to any batch whose parent was stored. A round whose batch never came then took 2.5 s instead of 1 s, and `TestEmptyBlocksAreNotProgress` caught that.
- **A snapshot pauses batches only if over a third of a set's stake lists it**, and for 30 s at most over all attempts. Never pausing would be simpler, but a cold joiner would spend its link on batches that it then skips. Any other snapshot is fetched beside the batches.
- **Sources are drawn by stake.** One that fails to send what its status claimed is passed over for 5 s. A peer that was only guessed at is not blamed, or a proposer could get honest peers passed over by naming a batch that nobody has.
- **A failed claimer comes after peers that only might have the batch.** At first it still came before them. The simulator's coalition then starved one node of a locked batch for 70 s: the honest holder's status did not count a batch from an earlier round, the liars claimed everything, and each new round began the request again. Now a status counts the best prevote quorum's batch, and a request outlasts its round. The three changes went in together.
- **A commit that the first peer fails to send is asked of a third of the stake at once.** With 49 liars claiming a commit that one honest node has, asking in turn takes 20 s. The answers are verified one at a time, so only one is paid for.
- **A request for a batch that is still on its way here is kept**, and answered when it is stored. In a sparse graph a request often came a few milliseconds early, and the silence cost 1.2 s at each hop, which failed every round.

## Relays

| Option | A third of the stake, in any number of seats, holds | Load |
|---|---|---|
| One shard a seat (before) | any share of the shards | even |
| One shard a seat, drawn by stake | most of them, when honest seats are few | even |
| Only seats above a size | over half, when honest stake is uneven | on few nodes |
| **Shards dealt in proportion to stake** | about a third | in proportion to stake |

These were compared on paper, and only the last was built. With equal stakes it deals one shard each, as before. Its cost is that a validator with a fifth of the stake relays a fifth of the bytes, so in a very uneven set the largest validator's uplink sets the peak rate. A relay passes on twice its share plus one at most, so a hostile source can make an equal validator send two or three shards where it could make it send one.

## Memory that a peer could grow

| What | Bound now |
|---|---|
| Batch headers with a huge sequence number, which pruning never reached | A proposal's batch must follow its parent block's tip |
| Checked bodies of dropped proposals and abandoned goals | Freed on the next step |
| Snapshot pieces sent unasked, each a job | Only from the peer that was asked, once |
| Disk reads, 32 for each seat | Past 128 in all, only a validator's share by stake |
| Answers under 50 KB, which cost guests nothing after rounding | Counted in bytes |
| The list of snapshots in a status | Four |
| Records of validators that left while unlinked | Dropped when the sets change |

## The machines

`peers`, `catchup`, `spread` and `chainstate` came out of `Replica` with this work. They read each other directly where that is read-only (`chainstate.Reader`, the table of peers), since copying the picture of the chain into every step would cost more than the step. Jobs come out as values or closures, and `replica` puts them on a lane.

Moving the blocks and batches into `chainstate` left the simulator's trace the same in 39 of 40 seeds. In the other, the first difference is a node that wakes 1 ms sooner. The other three machines changed behaviour on purpose, so their traces were not compared.
