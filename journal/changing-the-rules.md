# How a change of rules is agreed

## The problem

The rules were hashed into the chain ID, and copied from genesis wherever they were used. So a chain could never change its fee, its pace, the size of its set or its anchor's key. A change has to take effect once and at one point, though resets discard blocks, restores lose the end of the anchor's log, and joiners start from a summary. Nothing here was chosen by timing.

## Where a change is agreed

| Option | Why it lost or won |
|---|---|
| A vote in blocks | A reset discards blocks, and the anchor, which needs the epoch and the set's size, sees only headers. Released wallets hash those, so they can gain no field. |
| The operator's word in the log | A thief of the anchor's key could raise the fee, or make the theft permanent. |
| Approvals in Raft's state, and only the result in the log | Nodes could not show a proposal, and a restore would lose the approvals. |
| **Every step in the log, and a quorum's signatures in the enacting entry** | Restores, summaries and changes of leader need nothing new. Each reader checks the quorum. |

## When it begins

| Option | Why it lost or won |
|---|---|
| At its date, by each node's clock | Clocks differ, and a restore could lose an enactment that a batch had already used. |
| At the first entry that is dated later | It still allows that loss. |
| **By an entry of its own, once a quorum has saved the enactment** | A restore may lose that entry, but the anchor then writes it again for the same change. Without the wait, `TestAChangeOfRulesOutlivesARestoreAtEachStep` loses a change that had begun. The cost is that no change begins while the anchor is down. |

The set's size can't simply change at that entry, since a cursor would then name two sets, and a reset could have two fork blocks. So the next registration carries the size, and the cursor's hash covers it. A deadline is published up to two epochs ahead, so each epoch's start fixes the length of the next.

## A wrong first design

At first all changes began in order, and their dates never fell. A review on paper found the trap: a leaked key would wait behind a fee change with a month's notice, and a change that was held up would block its own repair. Letting a change cancel those before it was no cure, because after a restore the anchor can't tell whether one of them had begun. Now only the ledger's changes queue, since batches name them by rising number. For the rest, the newest change that has begun wins each rule.

## What it does not do

The anchor still decides who has stake, so a thief of its key can replace the set by a reset and approve as that set. Carrying each change's approvals in summaries would not help a joiner, which knows old sets only by the anchor's word.
