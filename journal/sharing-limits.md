# Sharing the servers' limits

## The problem

Every limit was one counter for all clients. One address shut everyone out with 70 unfinished uploads, 8,192 idle connections,
4,096 waits, 1,024 streams, 60 unread batches, or arrays signed for another chain. It could also take all 32 guests' places
at the peer port. At the anchor, 70 seats with slow uploads were suspected of filling the validators' queue for proofs. They do:
with eviction taken out, `TestSeatsWithSlowUploadsLeaveRoomForAProof` gets 429.

## Options

| Option | Outcome |
|---|---|
| A fixed cap for each address | One honest exchange or load generator could no longer use the node, and a few addresses would still fill it. Not built. |
| Keep a reserve for newcomers | A reserve is a smaller limit that fills the same way. Not built. |
| **When a limit is full, take from the source that holds most** | Built. It does nothing until the limit is full, and then tends to equal shares. |

Work can't be taken back once it has begun, so rates and workers are shared by turns. The rate limiter books its tokens ahead,
which let one source book the whole half second that a call may wait. So only one call at a time waits on it.

An IPv6 source is a /48. A /64 is the usual choice, but one customer is often given 65,536 of those.

Finding the largest holder walks all sources, and happens only while a limit is full.

A connection's path is unknown when it is accepted, so probes can't be given room by name. Connections past the limit go to
256 spare places, where the oldest always gives way, and get one answer. So `/healthz` works even from the flooding address.

## Browsers

An `EventSource` stops for good at any status but 200, and a restart brings both 503 and 410. Resuming silently would lose
events, so those callers get a `gap` event. They are known by their `Accept` header; `Sec-Fetch-Mode` would be narrower, but
browsers leave it out for plain HTTP. `TestAPageOnAnotherSitePaysAndFollowsEventsThroughARestart` shows it in Chromium.

## What remains

Someone with as many addresses as a limit has places gets a share for each.
