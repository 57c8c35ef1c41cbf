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

## A storm of resends

[The review](review-of-the-routes.md) mended six faults of the above, and took out the copies to earlier owners. It also left three load seeds that never recovered. Two had clients that resend without limit, at ten times what the chain takes.

The cause was a rule that gave up any payment whose sender had stood still for 4 s. When blocks are slow, that is every sender. The queue then always had room, so the node took each resend, checked it and handed it over again, which slowed the blocks more. **Above we had kept that rule because it helps slow clients. That was the wrong trade:** without it they are slower, and with it eager ones collapse the chain.

Simulated, with a limit of 2,000 a second, 10 s at three times that, and then two-fifths of it. The figure is the time to work off the backlog, or what was unpaid after 150 s.

| | 4 validators | 7, one killed | 7, after all restart |
|---|---|---|---|
| Before | 153,000 and growing | 121,000 | 160,000 |
| No second check of a copy, by itself | 134,000 | 80,000 | 150,000 |
| Giving up only what the chain has passed, by itself | 130 s | not run | 34,000 and falling |
| Both | 69 s | 79 s | 111 s |

Careful and careless clients with capped resends took 41 to 85 s either way. Holding the simulated door to half the cores, as the real one is, changed little, so the model was left alone. A copy is free in that model, and the second review measured 160 s for the first column when it costs half a check.

The third seed had clients that make 800 payments a second and resend only 500. A node gave up their oldest payments, which were the next to be needed. A sender that moves now keeps them for up to two minutes, and the seed recovers. Such clients still set the pace: seed 91000098 recovers a few seconds after the model's three minutes, and a careless crowd of that kind never catches up.

## On 150 machines

One run offered 340,000 a second for 60 s and then 20,000, with resends in any order at 170,000 a second throughout. It committed 129,000 a second in the overload and 140,000 after it, at one core a validator. Few posts were refused, and 5% of the payments were spread twice. Seventeen rounds failed, mostly for want of a proposal.

There was no tail. The clients stopped 105 s after the overload, with 106,847 of 22.9 million unpaid, so their check failed. A node's log shows that the next four batches held exactly that many, and that all later ones were empty. The check found every sampled receipt this time, though one node did not answer it.

## Left

On simulated machines that are nearly full, three of six cold thirds still had waits of 7 to 10 s. The pile was more than one proposer takes, while batches stayed too small to make the chain busy, and joiners' turns gave idle blocks.
