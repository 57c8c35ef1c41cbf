# Peer links

## What a message costs

A validator has 0.2 core for everything. With 149 peers it sends and receives about 450 messages a second each way, and nearly every vote arrives alone at an idle process.

`BenchmarkValidatorTraffic`, which has [since moved to runs](cost-of-a-message.md), played that traffic: a shard and two votes a peer a second, each spread over 70 ms, with the peers in a second process. On loopback a write also pays for its delivery, so the figures run high. All are from a shared AMD EPYC virtual machine. The table is three alternating runs of 8 s.

| Option, 149 peers | Cores | Extra code |
|---|---|---|
| A reader and a writer goroutine a link, on `net.Conn` | 0.057, 0.059, 0.066 | |
| Wake the loop at most every 4 ms ([patch](alternatives/mesh-gather-timer.patch)) | 0.059, 0.062, 0.063 | 15 lines |
| An epoll loop of our own that looks at most every 4 ms ([patch](alternatives/mesh-own-poller.patch)) | 0.050, 0.050, 0.055 | 200 lines |
| **Reads and writes as raw system calls** | **0.046, 0.047, 0.050** | 55 lines |
| Raw calls, and the loop woken at most every 4 ms | 0.043, 0.044, 0.047 | 70 lines |

We guessed that gathering wake-ups would more than halve the cost, and wrote the epoll loop first. It saved an eighth. The timer alone saved nothing. What helped was something the epoll loop did in passing: in an idle process an ordinary system call wakes the Go runtime's monitor thread (`entersyscallWakeSysmon`), and a raw one doesn't. The sockets never block, so nothing is lost. We kept only that. The timer's further 0.003 core did not seem worth up to 4 ms on every hop.

In two later pairs of runs, 149 peers went from 0.051 and 0.060 to 0.041 and 0.046 core. With 499 peers the process is seldom idle and gains less: 0.108 and 0.110 to 0.105 and 0.092. A link holds 24 to 33 KiB, and a message received costs six allocations.

With one thread (`-cpu 1`) the first option took 0.044 core against 0.063, in one run. So hand-offs between threads are much of what is left. Reading and decoding on the replica's own goroutine would remove them, but then a 5 MB batch would hold up votes. We did not build it.

## CBOR or Protocol Buffers

The same two messages, each with a status, in `fxamacker/cbor` 2.10 and in code generated for `google.golang.org/protobuf` 1.36. Ranges are of three runs, with warm caches and hashes as plain Go arrays.

| | Bytes | Encode, µs | Decode, µs |
|---|---|---|---|
| A vote in CBOR | 248 | 1.2 | 2.6–3.1 |
| A vote in Protocol Buffers | 143 | 0.5 | 0.7–1.0 |
| A proposal and a 6,440-byte shard in CBOR | 7,451 | 7.8–8.8 | 11.0–13.6 |
| The same in Protocol Buffers | 7,171 | 4.0–4.8 | 5.7–7.4 |

A broadcast is encoded once, so decoding is what counts. At 300 votes and 150 shards a second, Protocol Buffers would save 0.0015 core and 73 KB/s, before converting to and from the chain's types. Caches are cold in real traffic, where decoding was 14 to 20% of the profile, so the true saving may be nearer 0.005 core. CBOR stays because it encodes the chain's own types, with no schema, generator or second set of structs.

It has one trap. A one-byte `null` in a list of signatures decodes to 64 bytes, so a message of legal length could take hundreds of megabytes. The mesh counts a message's values before it decodes, and charges the link for them.

## One link a pair

Both ends dial, because either may learn of the other first. Keeping the connection that the lower key dialed is the usual rule, but the other can finish first, carry messages and then be replaced. Here the lower key decides before either connection is used, which costs at most one more round trip. It refuses a second connection from the same process within 2 s of the first. Any other replaces the old link, so a restarted peer never waits for its dead one to time out.

A peer's key is unknown until its handshake ends, so no limit on inbound handshakes can favour validators. What protects them is that a node's own dials pass through no such limit.

## Bulk data and votes

Queue priority alone would leave a vote behind a batch that had begun: 40 ms for 5 MB at 1 Gbit/s, and far longer on a slow link. So messages are cut into frames of one TLS record, and votes pass between them. `TCP_NOTSENT_LOWAT` keeps the kernel's unsent queue, where nothing can pass, to 128 KiB.

## Slow start

At 30,000 payments a second a link carries about 64 KB once a second. Linux shrinks an idle connection's window towards ten packets, so such a burst could take three flights: 280 ms more on a 140 ms round trip. The switch for this is a sysctl, not a socket option. But `tcp_slow_start_after_idle_check` skips algorithms that do their own pacing, as BBR does, and a process may choose its algorithm. So `peers.congestion` defaults to `bbr`.

This rests on the kernel's source and is **not measured**: the development machine's kernel could not add delay. BBR spreads a burst out, so CUBIC with `tcp_slow_start_after_idle=0` may be quicker still.

## Streams, and the compact form

The manual leaves these out, since only a reader of the code needs them.

| Stream, by falling priority | Carries |
|---|---|
| 0 | Votes and other small messages |
| 4 | The batch being voted on |
| 5 | Runs, hand-overs and offers |
| 1 | Catching up. It also gets one write in eight ahead of streams 4 and 5. |

An empty message is a ping. The frames of a long message show that its sender is present, and may be [answering](../docs/starting.md#one-way-to-transfer). A link is dropped if it is silent for 5 s (30 s in a large set), or sends anything malformed.

A message is a CBOR map with text keys; hashes, keys and signatures are byte strings. It may hold 321 bytes for each entry of the largest batch that the rules have allowed, which is [at least 20,004](replay.md#the-finer-rules), and 4 MiB more. It may have 262,144 values, and 8,192 in one list. It is lost if the link's queue is full, or if it is an offer of payments that has missed its turn. A node pulls again whatever it still needs.

A message has a *subject*, *news*, or both. News may ride along with any subject, and is read first. Its keys are `status`, `votes`, `unheard`, `summary`, `entries`, `anchor_notice` and `handovers`. An honest node sends one subject at most, or a `run` with its `post`. Each subject has a type in [`internal/peer/wire`](../internal/peer/wire/subject.go), and [`message.go`](../internal/peer/wire/message.go) explains every key.

Between nodes a payment takes 75 to 90 bytes. A list of them is their number, and then for each these varints and its signature (64):

```
3 × sender + result | payee | amount | nonce | expiry less the one before, signed | reference
```

A sender or payee is its account's index plus one, or else 0 and then its address (32). Only an anchored account goes by its index, because no reset can change that.

Wherever a node counts payments, a transaction counts as its *room*: the greatest of its weight, its entries, and its bytes in units of 160. That is 3 for one transfer, and at most 1,200. A batch takes a transaction while it has used less than `max_batch`, so its last may pass that.

| In | A transaction is |
|---|---|
| `handed`, `payments` and `posts`, which list payments of 160 bytes | 72 zero bytes, the nonce of a lead whose number is the length, the bytes, and zeros up to a multiple of 160 |
| The compact form of a run or a part, whose leading number is then the room | The varint 1, the length as a varint, and the bytes |
| `batch` and `pushed` | [Its entries](../docs/transactions.md#in-a-batch) in `body`, and its length as a varint and its bytes in `attached` |
| A batch's shards, and `/v1/batches/{id}/body?attached=true` | The same, with `attached` straight after the body |

Each lead holds the SHA-256 of its transaction's bytes. A batch whose `attached` is anything else is a wrong copy, which is fetched again, and says nothing of the batch. No node holds or sends a transaction until it has read that protocol 8 is on.
