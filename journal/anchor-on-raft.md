# The anchor on top of its group

[anchor-group](anchor-group.md) tells how members agree. This entry is about what they agree on, and how the roll call fits with that.

## The problem

The anchor's server decided by `time.Now`, under one mutex, and signed as it decided. The simulator ran only the log's writer, with a disk that never failed, so roll calls, hand-backs and waivers had only hand-written tests. That code could not go on Raft as it was: a leader that signs first and is then deposed leaves a second history behind.

## What is replicated

| Option | For | Against |
|---|---|---|
| Calls, which each member then decides alike | The old code nearly fits. | Deciding reads a clock, the validators' polls and a table that can be damaged. Two members that differ, or two releases during an upgrade, would each sign their own log. |
| Signed entries | Followers only append. | A signature would exist before its commit, on disks that get backed up. |
| **Unsigned changes, signed by each member once committed** | Ed25519 is deterministic, so all get the same bytes. Only the leader decides. | Each decision had to be split into a draft and its application. |

Only the third was built. The leader has one change in flight, and drafts the next from what has been applied, so it never needs a speculative copy of the log. Registrations that come meanwhile share a change, and so do validators' starts. At first each start took its own, which among 150 validators and members 140 ms apart would have come to 21 s.

A change names the log that it follows, and states the whole pending notice. So applying it twice does nothing, and withdrawing a notice is a change that names none. A block takes two commits: one takes its proof and announces the notice, and one logs it and announces the next. Acknowledgements are not replicated, since validators repeat them in their next poll. They need no check of the leader either, because all that they lead to is a commit.

Proofs that were taken are replicated, although a restart used to forget them. A new leader that lacked them would call a prover's next proof bad, and send that prover to the public queue.

The published log is not in Raft's snapshots, which only name its length and hash. A member fetches what it lacks first. It sends hashes at distances of 1, 2, 4 and so on from its end, which finds where it parts from the group with no trust in lineages.

**Cost.** A single anchor now syncs twice for a change. `BenchmarkFlood`, 5,000 registrations, old and new alternately, on a machine with a load of 30:

| | Before | After |
|---|---|---|
| In arrays | 139, 167, 176 ms | 179, 216, 224 ms |
| 32 senders | 396, 728, 534 ms | 775, 772, 776 ms |
| One at a time | 3.1, 4.8, 4.0 s | 6.7, 12.7, 7.2 s |

That is about 0.6 ms more for each change. The second sync could wait until Raft takes a snapshot. It stays for now, since it keeps a backup of the published log whole by itself.

## Epochs

Members' clocks differ, so a new leader can't go by the published end of an epoch. Timing it from when each member applied its entry fails the other way: a member that restarts applies it late, and a rolling restart would double the epoch.

So each change says how much of the epoch was left. A member adds that to its own clock, and keeps the earliest result. Each is too late by the change's delay, and never too early. A new leader waits for the later of that and the published end, but refuses late blocks from the earlier.

A new leader leaves 15 s for a proof that is due, as a restart did. Leaders that keep failing can therefore put a reset off. The simulator showed that with a power cut every few seconds. It costs only time, and a count of extensions would bring needless resets in a real outage.

## A new group

Its founder can't know whether the last commands in its log were committed. Signing them may contradict what the validators hold, and dropping them may lose an acknowledged registration. So they stay unsigned through the roll call, and are signed afterwards if they still follow the log.

One is dropped even then: a reset, while a notice has been handed back. A rival leader may have made that block final. If the reset was in fact committed, by a leader that is absent, then nobody in the roll call has read it and no validator has signed for it. A final block matters more.

### Silencing the old group

Before, a validator that had answered a restored anchor could still acknowledge a notice to the old one, which then made a block final that the new one did not know of.

The first idea was that a validator serves only the roll call that it answered last. But a roll call that never ends would then bind it for good, and a leader can't tell that from a rival's. So roll calls are ordered, like ballots in Paxos. The number is the time, raised past any that a node shows, and the name carries a mark that only the anchor can make. A leader that meets a later one holds a still later roll call, which costs 3 s and wins the node back.

The same order mends a node that ignored its peers after a roll call that never ended: it now takes entries that reach that roll call or a later one. The review had proposed a challenge relayed through peers, which needs a new message.

## Tokens

Each member has the operator's token in a file, and at first any leader logged a token that was new to the log. A tester, a model, showed that a member made with the wrong one would revoke the operator's at some later election. Now only a token that was changed in a home which had already run can replace the log's.

## What remains

An outage over a deadline still brings a needless reset, if the registration's block is over 128 past the checkpoint. Logging the backlog in steps would accept proofs that lack an overdue registration, against promise 3. One long step keeps the promise, but archives fetch a proof's blocks in one answer, and rely on its length to see that a source has left no entry out. They would have to page through blocks first, as they do through a carry's batches. A group makes the case rarer, since a majority must be down for minutes. [They do so now](bugs/outage-forces-a-reset.md).

A power cut of all members looks exactly like a restore of all their disks from copies of one moment. The restore must wait for a set that a reset may have seated, so the power cut does too. With that set absent, it needs `--alone`. A change of leader, or a restart of every process with no reboot, does not.

## Can the checks fail?

With `-group`, 1,500 seeds passed, over 27 simulated hours. They held 146 restores of every disk, of which 54 lost entries. An earlier 500 found one fault in the product: a member said that it was ready while Raft's configuration was still joint with its old self. Losing the leader in that round trip cost 6 s and a roll call. A seed with 40 validators found another: a member that had slept through another's change of ticket counted that one as gone, gave up its own too soon, and so brought a needless roll call.

| Taken out | Caught by |
|---|---|
| Timing an epoch by what was left | "no deadline moves earlier" |
| Keeping the unsure commands | "the members sign one history" |
| The roll call's wait | "the members sign one history" |
| Replicating taken proofs | "what the anchor acknowledged stays" |
| The check that a leader still leads | `TestADeposedLeaderSignsNothing` |
| Handing a notice back | Nothing, at first, since provers sent the block again and old backups drew the notice out with the entries. "anchored blocks stay" now looks as soon as the roll call ends, and a test restores fresh backups. |
| Withdrawing a late notice | Nothing, at first. `TestNoChangeOfLeaderUndoesADeadline` was written for it. |

## Two halts that went with it

- **A waiver and a notice waited for each other.** The waiver waited for the anchor to pass the lost fork, and that waited for the notice, which needed the waived validator. Since validators sign for a reset only once a quorum has saved it, a lost fork has no honest signature. So the passing went, and with it the copy of the last reset beside the signing record.
- **A backup that ended in a lost entry stopped the anchor,** as a second history. Now validators that show a start which the log lacks don't count against it, and a quorum of them has it drop that end. It still stops if the end holds a final block that their chain may lack.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### What a roll call takes back

**The anchor is careful about what it takes back,** since a node may hold a second history that the anchor once signed.

- It takes entries only once it has heard a quorum. If the quorum is of a set that its log does not know, it first gives the known sets 15 s to speak.
- It refuses a history that over a third of the stake has left.
- It waits for as long as over a third of the stake is handing entries back. It waits only briefly for less stake, which may be a liar that drips entries.

### A backup that ends in lost entries

A backup may itself end in entries that a restore lost, if an older backup was restored after it was made. The anchor drops them once a quorum shows that the chain went on without them, unless they hold a final block which that chain may lack.

### Knowing a second history

The anchor [exits](../docs/anchor.md#when-the-anchor-exits) when over a third of the stake shows other entries that its key signed. Nodes that are due a waiver don't count if a quorum answered the roll call that they missed, or once a block has become final without them. While the anchor signs alone, anyone's proof of a higher block is enough.

### Elections, members and tokens

When the leader dies, freezes or is cut off, the others elect a new leader. They wait 200 ms longer than its longest recent silences, which comes to between 0.3 and 0.7 s, and longer after a false alarm. Finality then resumes within four round trips between them. `kestrel_anchor_term` counts the elections.

A leader whose disk or links become slow steps aside, and so does one to which most of the others can open no new connection. The lead also moves to a member that has been much nearer to a quorum of validators for 30 s, and that time doubles with each such move. No change of leader shortens an epoch or undoes a deadline.

If the leader can't read a part of its log, the member asks the others for it. If nobody in touch has that part, the member skips it, and fills the gap once some member has it. `kestrel group status` warns of gaps and damaged files.

If a majority stops at once, even for a plain restart, too few votes are left to admit the rest. The members then compare their logs, and form a new group on the best log. A majority waits 5 s for the missing members, and goes on without them. Before the new group signs, it holds a *[roll call](../docs/anchor-protocol.md#the-roll-call)*: it waits for a quorum of validators to hand back whatever it lacks.

| Who took part | What is kept |
|---|---|
| A majority, and none with an old disk | All that the anchor ever acknowledged |
| 3 of 3, or 4 of 5, and one with an old or empty disk | The same |
| Too many with old or empty disks | What a restore keeps: every final block, and every registration that was `copied` |

A single anchor takes `--anchor` as the URL at which the new members reach it. If that URL is wrong for them, put `anchor-1=URL` first in the list. The same form moves any member to another URL, provided that the member answers there.

A change waits until a quorum of validators has saved the new list of members, since that is how a backup from before the change learns that it is not alone. The group refuses a removal that would leave it with no majority.

The log marks each operator's token, so a replaced token stays revoked through any restore. A member that starts with a revoked token signs as usual, but says `token_revoked`, and accepts no token while it leads. The same holds for a member whose home was made with a different token, since only a change in a home that has already run counts as a replacement. In both cases, write the newest token to the home, and restart the member.

**Old entries.** If the backup ends before the oldest entries that validators hold, they bridge the gap with [a summary](../docs/anchor-protocol.md#summaries). The stakes, the checkpoint, the escrow's books and the newest deposits' IDs are then whole, but the log has a gap:

- Reads in the gap get `gone`, until a node or a member that still holds the entries refills it. So do look-ups of its registrations, and the list of its movements of the escrow.
- If the gap held registrations, every key with no stake goes on from a higher nonce.
- A node whose log ends before the gap's end skips to a summary. If the gap hides a reset from an earlier release, a node with unanchored blocks from before that reset must empty its `data/`, and its log says so.

### Deadlines, notices and the roll call

If the proof's check has finished in time, the epoch lasts up to 15 s longer, until [the proof is logged](../docs/anchor-protocol.md#notices). That wait moves no later deadline, unless it takes over half an epoch, or a registration that was posted during it would get less than a whole epoch.

After an outage of any length, the anchor ends one epoch and starts a whole new epoch. If a registration is due, the anchor first leaves 15 s for a proof that has it, or an epoch if that is less. A new leader does the same, up to 30 s for all leaders and restarts together. No block that lacks the registration may be logged past the deadline, so one entry then covers all the proofs that lead to it.

The quorum is of the set after the checkpoint, or of the fork block's set. So over two-thirds of the stake must reach the anchor itself, and leavers must stay until they are [no longer needed](../docs/runbook.md#a-leaver-is-still-needed).

| The block | Its notice |
|---|---|
| Includes no new registration | The leader signs it at once, however many other notices are out. It logs the highest block that a quorum has saved, so a block takes one round among the members. |
| Includes a registration, and so may change the set | The members agree on the notice first, and sign no later notice until the block is final. A roll call that finds this notice then knows which set to ask next. |

**A saved commit stands in for the notice of a block that includes no new registration,** once protocol 8 is on. Validators acknowledge each commit unasked, so the leader shows such a notice only if 400 ms bring no quorum. A commit bears neither the anchor's time nor its word on the log, so it counts only within these limits:

- No registration is due in this epoch. Otherwise a restore could log a block that came after the deadline.
- The checkpoint is past the last reset and its carry.
- The validator has the block's batches. It has also saved the log up to the last start, hand-over and step of the rules, and up to a checkpoint of the same set within 128 blocks.

Blocks share an entry once they come faster than ten a second, which bounds [the log's growth](figures-before-fast-blocks.md#size-and-age). Only the leader remembers proofs that are not logged yet, so provers and validators tell a new leader again as soon as it is elected.
- **A validator that holds more entries, or a later notice or commit, hands them back,** in pieces that fit its link and any proxy. A commit comes with the headers that lead to it, at most 128 past the checkpoint, and is then treated as a notice. None is taken while a registration is due.
- **The anchor waits for over two-thirds of the stake.** A quorum saved the notice or the commit of each final block, and any two quorums share an honest validator, so no final block is missed. It listens for 3 s in any case, and for 3 s after the last entry came back unless all the stake has answered.

The anchor needs a quorum of every set that may be signing: the set after its checkpoint, the set that a noticed block brings, and any set that a reset would have brought if a deadline has passed. Each member also keeps [the last reset](../docs/anchor.md#backups) outside its home, and the group waits for that reset's set if a restored log lacks it. So the anchor can wait for absent joiners. It also waits for any later final block that a node has shown it. [`--alone`](../docs/anchor.md#if-the-validators-are-gone) skips both the roll call and the wait for saved notices.

The log may end in a reset that nobody in the roll call has read. If a validator then hands back a block's notice, the reset gives way, since that block may be final. The reset follows the block if it is still due. No commit makes the reset for a deadline give way.

**A roll call silences every earlier group,** in case one still runs. Roll calls are numbered. A node saves the number of the last roll call that it answered, and names it in each poll. An anchor that sees a later number than its own counts nothing from that node until it has held another roll call. A node that has answered takes entries from its peers only if they reach that roll call's `token` entry or a later one. So no peer can hand the node a reset which the restore lost.

**The anchor is careful about what it takes back,** since a node may hold a second history that the anchor once signed. It takes entries only once it has heard a quorum, and refuses a history that over a third of the stake has left. It [exits](../docs/anchor.md#when-the-anchor-exits) if over a third of the stake shows that its own log is a second history. A set that exists only in another restore's history has no say in that. Nor has a set that has yet to sign a final block, if a quorum answered the roll call at which the two histories part.

A node may have been alone in holding the newest entries, and have missed the roll call. When it returns, the anchor gives it a *waiver*, and the node drops those entries and restarts by itself. The entries may even hold a reset, since no validator signs for a reset until a quorum has saved it. No node drops a final block. Nor does it drop entries that its blocks rest on, unless the anchor's own entries give the same registrations and fork block.

Such a *latecomer* is judged by what the roll call decided, and not by what has been logged since, because a quorum may need it before anything can be logged. If its lost entries hold a proof, the anchor logs that block again as soon as it is shown, and then gives the waiver. Until then the latecomer still counts in a later roll call, to which it hands back its notice, its commit and its proof.
