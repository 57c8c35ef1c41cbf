# First starts, lost records and removed keys

Three ways to halt the chain had no end that came by itself. Each is now mended at the anchor, which is the one party that outlives a node's disk.

| Halt | How we knew |
|---|---|
| Joiners with 37% of the new stake have a key and an empty volume | The scenario `key-only-joiners` breaks promise 5 at `d42cbc8`: the fork block commits, and nothing follows |
| Over a third of the stake loses its signing records | `lost-records` fails there too. The simulator had hidden it, by forcing a reset before it demanded progress. |
| An absent or hostile key holds over a third | Anyone with the shared token could register any stake, and only that key could leave |

## A key's first start

An empty disk can't tell "never signed" from "forgot".

| Option | Verdict |
|---|---|
| Believe an empty disk if the key's first set is the fork block's | Unsafe: the node may have voted on that fork and then been wiped |
| The anchor's entry holds the challenge of the start that asked for it | Not built. It asks in parallel with the head, so it saves one lag. But a crash between the entry and the record leaves the key lost, and closing that needs a new field in the record. |
| Summaries list the keys that *have* started | Not built. Every key from before the upgrade would look new, and the list would grow for ever. |
| **The anchor marks a new key, and the key signs nothing until an entry ends the mark** | Kept. A fresh log that still has the mark is itself the proof, so the entry needs no challenge, and the record's format is as it was. |

Old entries have no mark, so their keys count as having signed, and old summaries keep their bytes. Founders are marked by entry 0, since a container is as likely at a launch.

| From the joiners' start to the block after the fork block | Time |
|---|---|
| Simulated, three seeds | 0.70 to 0.76 s |
| The same, with both reading the anchor 4 s late and no relay | 8.22 to 8.25 s |
| Real processes on one busy machine, to two blocks, four runs | 0.56 to 0.57 s |

The second row is the price of the kept option: the head and the entry each come one lag late, which leaves under 2 s of promise 5.

**A wrong guess.** We first let an unstarted key skip the survey, since it has nothing to ask. Founders then voted before they had links, and failed the first round of new chains, which two tests of shards caught. Now the node only gets the record that `init` would have written.

### Keys that leave, and keys after a gap

The [seventh review](seventh-review-of-the-protocol.md) found two keys that had never signed and yet had no mark: one that left before its first start, and any that joined after a restore with a gap. The anchor had marked only a nonce of zero. With 37% of the stake on such keys, no block followed the fork block until a renewal.

| Option | Verdict |
|---|---|
| Keep the mark of a key that left, for ever | Every summary would list each key that ever joined and left unstarted, and a flood has 5,000. It does nothing for a gap. |
| Note in the anchor's file of departed keys whether each had started | Nodes don't have that file, so the key could sign between its leave and the block that includes it. A gap loses the file too. |
| After a gap, mark every key with no stake, and give it a blank record | Unsafe: it may have signed in the gap, on this very fork. |
| **Mark each key that the log has not named since its summary, and give a marked key the checkpoint as its floor** | Kept. One rule covers both cases. A leave keeps the mark until a summary forgets the key. |

A mark now says "has signed nothing past the checkpoint", and no longer "has never signed". A summary ends outside a carry, so a key that it does not name was in no later set, and its report counts in no later carry. The floor bars it from every height at which it can have signed, as it does any node that has lost its record. A signature above the checkpoint still overrules the mark.

**A trap.** A summary trails the log. It can forget a key that left, and be signed after the key has come back. So the registration that brings back an unstarted key is marked again, which `TestAMarkOutlastsASummaryThatEndsBeforeTheReturn` holds.

A request for a start names no mark. Someone who recorded a key's first request could end its second mark early, which is safe and costs at worst a renewal.

## A new fork for lost records

| Option | Verdict |
|---|---|
| A recovering node registers its own stake again | It needs a token, lets one node force resets, and a stale copy could undo a leave |
| The anchor repeats some validator's registration | It would use that key's nonce. A leave signed just before would get `wrong_nonce`, which tells its sender that it was posted. |
| An entry that raises the fork at once | An epoch or two sooner, but a second cause of resets for the nodes and three checkers to restate, and it would discard blocks of a chain that had come back |
| **A registration of the zero key, once over a third of the stake has asked** | Kept. No fold changed. A chain that comes back includes it, and has no reset. |

**Once a fork** was the first plan. But a chain that anchored its renewal could then never get another, so a later loss on that fork would halt it for good. A request now names the checkpoint, and no renewal is posted while a registration waits. A second one on a fork thus needs a second halt.

Who asks took three tries:

1. **Those who sit out.** That is enough for over a third, whatever others say. It misses exactly a third, and one lost record beside two validators of seven that are down.
2. **Also those who see that the voters are no quorum without them.** This failed after a power cut, when the sound nodes don't vote either, since they wait for a quorum of sound ones. They now count as sound.
3. **Also anyone, after a very long halt.** Coalition seed 16 stayed linked, claimed to vote and did not, beside one node under its floor. Asking on any peer's word after a quarter of an epoch would let a liar turn a run of six hostile turns into a new draw. So that waits for longer than 20 turns.

| From the loss to fresh batches | Time |
|---|---|
| Simulated, epochs of 20 s, six kinds of loss, three seeds each | 1.5 to 2.1 epochs |
| Real processes, epochs of 6 s, until the wiped nodes vote, four runs | 8.5 to 9.4 s |

The simulator now demands progress with no forced reset. In 4,800 seeds there were 133 renewals, and one failure, seed 1363: a liar voted but did not vouch, so the chain went on and a node with 32% stayed recovering. That is no halt, and it would become one, and so end, if the liar stopped voting. We left it. The simulator forces a reset for that case alone, after it has seen progress.

A liar can still have honest nodes ask when it holds the balance, by saying that it sits out while a third is down. The chain has then halted anyway, and the liar's own token could bring the same reset.

### A carry that nobody supplies

If every honest holder of a committed carry is lost, the borrowers go on committing, but announce nothing and anchor nothing. The seventh review saw that by reading. In `TestACarryThatNobodyCanSupplyBringsARenewal` the checkpoint stayed at the fork block for the whole two minutes.

| Who asks | Verdict |
|---|---|
| Anyone who sees no anchoring for long | Not built. A slow prover or anchor would bring resets. |
| Anyone who hears no quorum's custody | Not built. Liars could withhold theirs while an honest joiner is merely slow. |
| **A validator that has all that is anchored, and has got no orphan of a committed carry in 53 s of blocks** | Kept. It goes by the node's own disk, and the anchor has no new rule. |

Blocks that go on without an honest holder have over a third of honest voters that lack the carry, which is enough to ask. Liars need one honest request, and a holder in reach leaves none. If they do get a renewal, it brings a reset only if nothing anchors for an epoch more, and holders carry again after that.

**A wrong guess.** We first restarted the wait whenever the chain counted as halted, so that an outage of the holders would bring no reset. With short epochs a gap of 3 s counts as a halt, so a few dead or hostile proposers could restart it for ever. Now each block adds its own gap, up to that of a late block.

A borrower puts off its own backfill for up to 32 s, so the wait must stay well above that.

From the loss to a fresh batch that is anchored took 72 to 74 s, in 12 simulated seeds with epochs of 6 s. Liars that hold the orphans can still drip one every 53 s. We left that, since a bound on the rate would also reset a chain whose joiners are only slow.

## Removal and tokens

| Option for tokens | Verdict |
|---|---|
| A file of tokens in the anchor's home | A restore would revive revoked ones, since validators hand back only the log |
| A token is good for a range of nonces, and a removal skips the range | It allows a new token for a removed key. But a gap in a restored log loses the nonces of keys that left, and so revives the token. |
| **A token is worked out from the anchor's key, and summaries list the removed keys** | Kept. Nothing is stored. The price is that a removal is for good, and that a largest stake can't be lowered without one. |

A removal is a registration with a signature of zeros, which no key can make, so the log's format and its hashes are as they were. A key with no stake can be removed too, or a hostile one could leave just in time and come back.

An anchor that restarts while a hostile key holds two-thirds waits in its roll call, and can't take the removal. `--alone` is the way out. We did not let the operator's token skip the roll call, since that would sign a second history as easily.

## Each rule taken out in turn

| Rule | Caught by |
|---|---|
| An unstarted key gets a record | `TestJoinersWithOnlyAKeyStartAfterTheDeadline` |
| Only an unstarted key does | `TestAStartedKeyWithNoRecordAsksForAForkInstead`. The simulator's script missed it, since peers showed the node its signatures. |
| The record is synced before the node asks | `TestJoinersWithOnlyAKeyLosePowerDuringTheirFirstStart` |
| No vote before the entry | `TestSeeds`, at its first seed |
| Over a third must ask | `TestAFewCannotForceAResetOrADraw` |
| Ask only if a fork would help | `TestNoRenewalWhereAForkWouldNotHelp` |
| The very long halt | `TestLiarsCannotKeepARecoveringNodeFromANewFork` |
| A leave keeps the mark, and a forgotten key gets one | `TestAKeyThatLeftComesBackWithAnEmptyDisk`, `TestAfterAGapOnlyKeysThatTheLogDoesNotNameAreMarked` |
| The checkpoint is a marked key's floor | `TestAnUnstartedKeySitsOutEveryAnchoredHeight` |
| Each orphan restarts the wait | `TestNoRenewalWhileACarryIsOnlySlow` |
| Only a carry that is lacking counts, and a halt does not | `TestOnlyBlocksOnACarryThatNobodySuppliesAskForAFork` |
