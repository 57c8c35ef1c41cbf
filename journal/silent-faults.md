# Faults that raised no alarm

Each of these was known to some part of a node, and reached no operator. Only the chosen options were built, and nothing here was timed.

## A proxy that limits bodies stopped anchoring

After proofs were held for 25 s, the next was too long for a 6 KB limit. The prover shortened a proof only when it had failed slowly, so it sent the same one for ever.

| Option | Why not, or why |
|---|---|
| Shorten on 413 | A proxy may as well close the connection, or answer 400 or 502. |
| Halve on any failure, at the next turn | A prover's turn comes rarely in a large set, and any outage would leave every prover at its shortest. |
| Halve on any failure, and try again at once, down to one block | Chosen. If even one block is refused at once, length was not the cause. The prover then probes with one, and goes back to full length when that lands. |

An outage now costs a prover up to eight quick requests once, and then one block a turn where it sent up to 128. Its end costs one more round trip. Behind a limit, about every other request fails while a backlog lasts, since a success doubles the length.

The first draft forgot how far it had proved at each failure, as the old prover did. With a view of the anchor that lags, it would have proved the same few blocks in a tight loop. It now forgets only when one block fails.

## Payments that wait

| Option | Why not, or why |
|---|---|
| Compare the rate with its usual level | A quiet night looks like a collapse, and a long collapse becomes usual. |
| The age of the oldest pending payment | Any client could raise the alarm with a gap in its nonces, or an overdraft. It also adds a clock reading to every payment. |
| Every 5 s, follow a sample of pending payments for as long as they could pay | Chosen. It looks at about 2,000 at most, and says apart whether the payee has an account. |

A full pool raises the same warning, since in a collapse most waiting payments are behind gaps. A node sees only its own clients, so one with none never warns.

## A dead validator counted as voting for 10 s

A vote counted for ten blocks, and blocks had stopped. Counting only linked validators would be wrong when just this node's link has failed. So a validator whose link was lost counts again once a block that came over a second later has its vote, and for as long as the next is not a second late. One that dies without closing its connection is missed until the link times out.

## A start that never ends, or never lasts

A node registered its metrics once it had loaded, so one that waited on a full disk served no `kestrel_ready`. It now serves that from the moment it listens. One that finds old damage 43 s after each start is up and ready at most scrapes, and stays under systemd's limit on restarts. The alert counts changes of the process's start time.

## An edited genesis file

Every store refused to open in its own words, and most advised emptying it. Refusing to start whenever a saved chain ID differs would also stop a node whose first start had a wrong file and stored nothing. So `data/` keeps a copy of the genesis that it last opened under, and only a start that fails is compared with it. The error names the fields that differ.

A name's Unicode form is in the ID of a chain whose file has no `name_form`. Wherever two IDs meet, the node or wallet now tries the name's other forms, and says so if one gives the other's ID.

## Found on the way

The prover's change moved the simulator's timing, and `TestAProposerWhoseLedgerIsReplayingCostsNoWholeRound` failed with a wait of 3.2 s. Over 60 seeds, 5 waited about 3 s before the change and 5 after, so the fault was older. After a power cut, two of seven validators sat out a doubtful height because the other five said that they vote. One of those was still replaying its ledger, and could not vote on a fresh batch. It is no longer counted, and none of the 60 waits over 1.1 s. Three still wait 1.07 to 1.10 s, against the usual 0.6 s, which was not looked into.
