# The door: many wallets, one payment each

## The problem

The API was built and measured for gateways. Real wallets each connect, post one payment in JSON and wait. Four things went wrong.

- 8,192 wallets that left their connections idle shut all others out for two minutes. Each source had one, so nobody "held most".
- Only 4,096 could wait, and every change of the chain woke every one.
- A payment with its receipt cost the node 350 to 450 µs, against a target of 150.
- A sender with no account was looked at again only after a block *dated after the call*. The block that opens its account is dated before, so it lost a whole block.

## What was built

| Change | Why this way |
|---|---|
| At the limit, the connection that has been idle longest is closed | It costs its client only a reconnection, so it comes before the rule that takes from the largest source. A shorter idle timeout would only move the rate at which the door shuts. |
| 60,000 connections, never more than the open files less 4,096 | With the old limit few hosts could run out of files. With this one many could, and the store would then fail. |
| A heap of sources in each quota | A full quota walked all sources for each newcomer, under its lock. With 50,000 wallets there are 50,000 sources. |
| One goroutine looks for all who wait (`room.go`) | A look costs about 1 µs. An index by payment ID would cost nothing, but drops, expiry, resets and anchoring would each need their own way to find a waiter. |
| Small posts that overlap are submitted together (`company.go`) | A lone signature took 80 µs, and each post woke the replica for 28. A post waits up to 4 ms, and only while posts overlap, so a script that posts one after another is not slowed. A used nonce means a search of history, so that post takes its own source's turn. |
| `POST /v1/payments?wait=` | One request costs less than two, whatever is done to each. |
| No TCP keep-alive or multipath on the API's listener | Fewer system calls for each connection. Not measured by itself. |
