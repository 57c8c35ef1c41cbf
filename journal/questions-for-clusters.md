# Questions that only more machines can answer

Each question was written here before its machines were started.

## 1. What stops a validator of 8 cores short of 600,000 a second?

One machine of 32 cores can't hold even four such validators beside the clients that sign that load. Every validator checks and executes every payment, so twelve show the limit as well as fifty do. The run has 12 validators and a standby of 8 cores, in two sites 70 ms apart, three members of the anchor, and six clients of 8 cores.

## 2. Do the 2 s and the 5 s hold among 150?

They were measured among 12. A set of 150 votes through collectors, relays notices over a thinner graph, and has 150 polls at the anchor for each step. On one machine 150 validators share 32 cores, so their waits say little. The run is the reference cluster: a calm day, a reset at 100,000 a second, the loss of a site with the anchor's leader, and the highest rate.

## 3. Do 200 million accounts hold 100,000 a second through a reset and the loss of the anchor's leader?

Four such validators and their judges need over 100 GB and all 32 cores, with nothing left for the faults to be timed against. The run has four validators of 8 cores and 32 GiB, and three machines that each hold a member of the anchor and send a third of the load. The same machines then run 50 million accounts for an hour.

## 4. Do 50 validators of 8 cores hold 600,000 a second for 120 s, through a reset?

Twelve hold 450,000, but each of those takes four times as many posts as one of fifty would, and its pool is what gives way. Only the real set shows whether the rest keeps up.

## 5. Do fewer rounds of packets take the reference cluster to 250,000?

It committed about 185,000. Its logs show machines that were full, with 0.8 of their 2 cores gone to the kernel and the tunnels, mostly by packets. Loopback has no such cost, so only those machines can show the gain.
