# Real networks

Four programs each built their own HTTP transport, and each had different gaps. `internal/base/dial` now holds the one dialer and the one transport.

## Failing over between the anchor's members

Finality may pause for 3 s when a member fails, and an election takes about half of that. So a node must notice a frozen member in about a second, though polls are held for 5 s and a simulated lag holds heads for 4 s.

| Option | Why not, or why |
|---|---|
| Polls of half a second | Each costs a signature, its check and a forward to the leader: 300 a second among 150 nodes. It does nothing for a held head. |
| Heartbeats inside the answer, or 102 responses | A proxy that buffers hides them, and every member then looks dead. |
| Probe `/healthz`, and give up after a fixed time | On a link with a long round trip, or one that an upload fills, every member looks dead, and no call ever ends. |
| **Probe, and race the other members' probes** | Chosen. A slow link of the caller's own slows all probes alike. It costs two small local requests a second for each waiting node. |

These options were weighed by reasoning, and only the last was built. A call at a silent member is not cancelled. It goes on beside its copy, so a wrong guess costs bandwidth and never the call. The parts of a hand-back are the exception, since a second copy of a part makes the anchor drop the page.

On a virtual clock, a freeze at any moment of an open poll is noticed within 0.9 s, and a round trip of 3 s causes no second copy (`TestAMemberThatFreezesUnderAnOpenPollIsLeftWithinASecond`, `TestAnswersThatAreHeldOrSlowGoToOneMember`).

A list is one string with commas. That keeps the type of `client.Config.Anchor` and of `anchor.url`, so released programs and settings work unchanged.

A repeated registration is refused with `wrong_nonce`. The anchor could answer it with its first place instead, but it keeps no index from keys to registrations, and a replay is documented as refused. So the client reads the tail of the log, which also covers an answer that a gateway lost.

## Names

`net.Dialer.Timeout` covers the look-up, and a resolver waits 5 s before it asks its second nameserver. With the first one down, no wallet paid in 60 s, and restarted validators never linked again. Longer timeouts would also have worked for the wallet, but a peer's dial is short on purpose, so that a healed partition sees a SYN each second. So the look-up now runs outside the timeout, outlives its caller, and keeps its last answer. On real processes with a dead first nameserver, `wallet pay` then took about 6 s, `wallet balance` 5.5 s, and a restarted validator was ready in 5 s.

Package net gives each address of one family at least 2 s, so a dial of 2 s never got past a dead first address. The dialer races them, a quarter of a second apart.

**Not mended: the TypeScript client under Node.** With the same fault, three calls each gave up after 60 s. We tried one request to `/healthz` that outlives the call and leaves a connection in the pool. All three calls still gave up. The likely cause is that Node runs only two look-ups at once, so the abandoned ones queue faster than they end. Holding requests back until that connection exists, or a patience that grows, would slow every browser's return from a silent outage, so neither was built. With `patienceMs` at 12,000 a payment became final in 27 s, and the known issue says to set that.

## Connections that die in silence

A small event never fills a socket's buffer, so a write deadline never fired, and 1,024 vanished clients held every stream for 941 s. `TCP_USER_TIMEOUT` on the listener is inherited by each connection, so it costs no system call for an accept. A newcomer is now served after about half a minute. Ending each stream after some minutes would work on any system, but costs every live client a reconnection.

The archive's transport and `status` spoke HTTP/2 to an HTTPS gateway. A cancelled HTTP/2 call leaves its connection in use, so a dead one fails every call until the kernel gives up. HTTP/2's pings would find that out in tens of seconds. HTTP/1.1 does so with the first call, so all calls use it.

## A gateway's limits

The payroll fetches 64 proofs at once. One refusal cancelled the rest, and it posted everything again with no pause. The cure is in the transport, so that it holds for any caller: each refusal doubles a gap between calls to that host, and the gap halves every 2 s.

A payroll of 600 rows behind a limit of 200 calls a second, one run each on a shared machine:

| The gateway refuses with | Before: served, refused, time | After |
|---|---|---|
| 429 | 2,954, 10,059, 27 s | 607, 24, 3.7 s |
| 503 | 3,776, 11,269, 35 s | 633, 45, 4.0 s |

A 503 may also mean that the server is down, and a gap that grew during an outage would slow the return from it. So a 503 widens the gap only if some call has got through since the last one did. Kestrel's own 429s are left alone, because each is about one payment or one kind of call.

`Expect: 100-continue` would let a gateway refuse a large body before it is sent, but costs every large post a round trip. Posts halve after a 413 instead.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### Kept connections

A caller whose kept connection stays silent drops all its idle connections. Calls use HTTP/1.1, because over HTTP/2 they would all share the dead connection.

### Failing over between the anchor's members

Any member takes any call, so one URL works too, but only while that member is up. A node or Go program moves to the leader if the leader answers at a listed URL, which saves a hop. Otherwise a caller stays with the member that last answered.

| The member | The caller |
|---|---|
| refuses the connection, or its gateway answers for it | asks the next at once |
| knows no leader | asks the others too, and repeats the call for a few seconds, which outlasts an election |
| is frozen or cut off | notices within a second, and asks another. The first answer wins. |

The anchor holds some answers on purpose, so a late answer does not show that a member has failed. While a call waits, the caller asks the member's `/healthz` twice a second, and moves on only if another member answers that sooner. **A proxy before a member must let `/healthz` through.** The TypeScript client makes no call that is held, so it simply asks the next member after a quarter of its patience.

A Go caller with fewer URLs than the group has members may be behind a balancer, where a probe would reach another member than its call did. So it sends a copy of a call that has had no answer for half a second, and up to two more at growing intervals. The first answer wins. Calls that need a token are not copied.

Once protocol 8 is on, each node with stake also keeps a *line* to each listed URL. That is one call whose request and answer both stay open. The node sends its acknowledgements up the leader's line, and gets new entries down the nearest member's. A new leader makes itself known on every line, so the node's calls go there at once.

A gateway that buffers requests or answers lets no line through. The node then polls for entries and posts each acknowledgement, which doubles the leader's work, and makes blocks final later.

Every call is safe to repeat at another member. The anchor refuses a second copy of a registration or a removal, so `register` and `remove` then find the first copy in the log, and report that.

A look-up may take as long as the system's resolver allows, and it does not count against the time for connecting. If the nameservers are slow or down, a program uses the name's last addresses. If a name has several addresses, a dead one costs a quarter of a second.

The TypeScript client leaves all this to its platform. Its patience grows up to fourfold while no node, or no member, answers. Raise `patienceMs` if names are slower than that, or if only some of them are slow.

A gateway may answer in a server's place. An answer that lacks the fields of the real answer counts as a failed call, and no command draws a conclusion from it. One gateway may serve many nodes or members, each under a path of its own, and callers then treat each apart.

| The gateway | The caller |
|---|---|
| answers 413 | halves its posts to that node until they fit, and remembers the size. Nodes do the same with proofs and with entries that they hand back. A payroll's step of 1,000 rows can't shrink, so allow bodies of 150 KB. |
| hangs up on a large post | halves that post too, but remembers nothing, since a node that dies looks the same |
| answers 429 | waits for `Retry-After`, up to 30 s. A Go program also spaces its calls to that server, sends the refused one again, and speeds up as the refusals stop. |
| answers 503 to some calls | A Go program spaces its calls likewise, since nginx limits rates with 503 by default. |

The TypeScript client posts one payment at a time, except in a payroll, whose posts it shortens after a failure. A browser can read a gateway's 429 only if it has `Access-Control-Allow-Origin`, and its `Retry-After` only if that header is exposed. Otherwise the page sees a failed request: it tries again after a pause that grows to a second.
