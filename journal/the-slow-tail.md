# The slow tail of an overload

**Problem.** Offered twice its limit for 60 s, the reference cluster paid 96% at full speed and the rest at a tenth of it ([the run](owners.md#twice-the-limit)). Two of three cold thirds also left some payments 5 s behind the others. [Owners](owners.md) guessed at the busiest senders and a stretched patience, which was half of it.

## How we found the cause

The simulator shows the same tail with 12 to 24 validators, batches of 4,000, and clients that resend at random. We printed, for each sender with payments left, where its next nonce was. Mostly it was at no node: refused, given up, or held only by a machine that had died. Only the client can close such a gap.

**The load was the bottleneck.** By default it resends at half the present phase's rate, which was 10,000 a second once the overload had ended, and with `--any-order` it picks at random. Few of those closed a gap. With resends at a batch a second there is no tail. So the cluster was draining "as fast as clients resend", but four faults of its own made more gaps, and closed them later.

| Fault | Mend |
|---|---|
| A payment that closed a gap went to the back of a line 50 s long, and its sender's later ones waited again. | *Tickets:* a sender's lowest nonce takes its oldest arrival time. |
| Overload stretched patience to 100 s, even with an owner that had died. | *Routes:* a node keeps its hand-overs by owner, and all leave one that has been unable for 2 s. |
| A sender that moved slowly went to further owners, whose copies became debt, which slowed it more. | It stays while its nonce moves by its owner's share of a batch. |
| A crowded owner gave up a payment that it both owned and had been posted, as did the nodes that counted on it. | It stops answering for the post, and keeps the payment. |

Smaller changes came with these. A payment that is handed on again also goes to its earlier owners, which may have had no room. The usual wait counts from the sender's last move. A pile of hand-overs brings a beat at once, and witnesses report faster during a carry.

## What each gains

Simulated, at twice the limit, one seed each.

| | Before | Tickets alone | All |
|---|---|---|---|
| Payments handed on again; 12 validators | 153,000 | 28,000 | 4,400 |
| The same; 24 | 25,000 | 13,000 | 2,100 |
| Checks wasted; 12 validators, and 24 | 7,600; 5,800 | | 1,700; 1,100 |
| One sender with half the load: handed on again; wasted | 95,000; 6,068 | | 715; 554 |
| Slow resends and a killed node: all paid after | 222 s; 167 s | | 202 s; 127 s |

- Keeping what it owns, by itself, took a 60 s overload on 12 validators from 15,811 unpaid at 262 s to all paid at 202 s.
- The early beat and the witnesses' pace together took 66,000 payments posted just after a deadline from 1.13 s to 0.42 s, which restored `TestTheBatchThatEndsACarryTakesMoreThanAPart` to its earlier form.
- The very busy sender's rate did not rise. Owners that claim the second batch and barely use it dilute its credit.
- Slow machines that refuse 20,000 posts still wait for slow clients.

## What failed

| Idea | Result |
|---|---|
| Never give up a payment whose sender stands still | Worse: 60,000 and 267,000 unpaid in two runs. Refusals take the place of give-ups, and open the same gaps. |
| Call a payment overdue once a younger one from the same owner commits, as TCP's RACK does | Not built. A client's late copy commits at once, so everything before it would seem lost. |

## Left

On simulated machines that are nearly full, three of six cold thirds still had waits of 7 to 10 s. The pile was more than one proposer takes, while batches stayed too small to make the chain busy, and joiners' turns gave idle blocks.
