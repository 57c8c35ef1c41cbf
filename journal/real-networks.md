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
