# Heirs, and silence that is found sooner

## The problem

Among 150, [a lost site cost 2.2 s](failovers-and-returns.md#what-a-lost-site-still-costs), all in one height, and two sites that lost only each other waited for their links to time out. The target is 1.5 s.

## The lost height

| Cost | Cause | Mend |
|---|---|---|
| 0.25 s | The large sites found the proposer silent late. Its last votes came after a quorum's, so collectors held them for 150 ms, and silence counted from their arrival. | A word that has lingered counts from before that. Pulses no longer linger, or the living would seem as old. |
| 0.6 s | The next proposer was offered the whole backlog only then, and checked it, sent it, and waited for voters to check it. | A proposer whose pulse is 100 ms late is *overdue*. Offers then go to its *heir*, which sends them on in parts for its own round, and voters check those. |
| | Each round that was passed over had all that waited offered again to the same proposer. | A turn keeps its name while those before it are passed over. |
| 0.2 s | A whole site got the margin that is meant for one machine's stall. | Three or more validators with a fifth of the stake that stop together get half of it. Those that were lost earlier don't count. |

Being overdue costs a validator no vote, and an heir signs no proposal early. We considered that, since it would save another hop. But a hostile proposer could then seem silent to its heir alone, get some voters locked, and so spoil an honest round. Nobody executes an heir's parts early either: the ledger has one draft at a time, and the first proposer may yet speak.

Liars with a fifth of the stake can shorten the wait for a stalled proposer from 600 to 400 ms, and no further.
