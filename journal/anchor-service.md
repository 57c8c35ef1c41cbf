# Serving the anchor

Figures are the range of three runs on a shared 32-core AMD EPYC virtual machine, from the benchmarks in `internal/anchor/server` and `internal/anchor`.

## Proofs are checked outside the lock

The longest proof of 500 validators takes 0.65 to 0.71 s on two cores. Under one lock, that would delay a deadline by as much, out of a reset wait that should stay under 3 s. So a proof is checked against a frozen copy of the log, and only the two facts that can change meanwhile, the fork and the checkpoint, are checked again under the lock. With such proofs checked back to back, the last of 500 readers learned of an epoch's end at worst 73 to 76 ms late.

A proof that is being checked when the deadline passes is refused. Honouring its arrival time would let any sender postpone a deadline.

Proofs take turns. After a reset many nodes send the same fork block, and all but the first then find it anchored without a signature check.

## Registrations share disk syncs

One sender that waits for each sync posts 5,000 in 4.3 to 4.4 s. Requests that queue behind a sync are saved together, so 32 senders take 0.66 to 0.75 s, and arrays 0.29 to 0.31 s. A group holds at most 1,000, which bounds how long it keeps the lock.

## Readers linger for 50 ms

Each sync wakes every waiting reader. The test was 5,000 registrations from 32 senders, with 500 readers in the same process on four cores, run alternately on a busy machine:

| After a registration | Replies | Time |
|---|---|---|
| Answer at once (`alternatives/anchor-no-linger.patch`) | 103,000–129,000 | 9.6–13.0 s |
| Wait 50 ms for more | 64,000–75,000 | 7.9–10.1 s |

The guess was a tenfold saving. It is under half, and the times overlap: once the cores are full, slow readers get their entries in groups anyway. The wait stays, because it caps the replies to a reader that keeps up at about 20 a second and costs nothing that matters: a proof or an epoch ends it at once.

## CBOR for nodes, JSON for people

| Encode and decode | JSON | CBOR |
|---|---|---|
| 128 blocks of 150 signatures | 2.6 MB, 28–41 ms | 1.3 MB, 13–23 ms |
| 1,000 registration entries | 544 kB, 6.2–7.0 ms | 317 kB, 4.0–4.6 ms |

Nodes already use CBOR with each other, so it costs one header to offer. The gain in time was less than expected, because the library copies fixed-size byte arrays by reflection. In a trial, giving hashes, keys and signatures their own binary methods took the proof from 16–22 ms to 6–10 ms, with the same size.

## Bad proofs from outside

**Problem.** Proofs need no token and were checked in one queue. Certificates are public, so anyone could send real ones with one signature spoilt, each costing a whole check, and hold a good proof up past a deadline.

**Options.** Taking turns by source address needs no change to clients, but tells nobody apart behind a proxy. Asking for the operator's token would put it on every node. Neither was built.

**Choice.** Nodes sign their requests, and validators have a queue of their own, with one place each. In `TestBadProofsDoNotHoldUpAValidator` a good proof waits for 1 of the 20 bad ones sent before it. A flood of plain requests can still fill the server, so it still belongs behind a proxy.

## What the finished service cost

Each figure is the range of three runs, on a shared 32-core AMD EPYC virtual machine with AVX-512 IFMA and a load average near 30. Clients run in the same process as the anchor, on the same cores.

| Work | Cores | Time |
|---|---|---|
| 5,000 registrations in arrays | 4 | 0.24–0.25 s |
| The same, one a request, from 32 senders | 4 | 0.56–0.58 s |
| The same, from one sender that waits for each disk sync | 4 | 4.4–5.4 s |
| From 32 senders, until 500 readers have decoded them all | 4 | 7.3–7.4 s |
| From one sender, with those readers | 4 | 16–18 s |
| Checking 128 blocks of 500 signatures | 2 | 0.10–0.12 s |
| Worst delay until 500 readers know of an epoch's end, during such checks | 2 | 88–112 ms |
| Working out a new set from 5,150 stakes | 2 | 2.7–2.8 ms |

```sh
go test ./internal/anchor/server -run '^$' -bench Flood -benchtime 1x -cpu 4 -count 3
go test ./internal/anchor/server -run '^$' -bench Epochs -benchtime 10x -cpu 2 -count 3
go test ./internal/anchor -run '^$' -bench . -cpu 2 -count 3
```
