# Signed calls

**The problem.** A command tries every URL in its list. A stolen member that was still listed got the operator's new token with the first call, and that token makes money.

The thief has the anchor's key and the old token, can reach the true members, and sees both directions of any call that it relays.

| Option | Verdict |
|---|---|
| Have the server prove the anchor's key first | The thief has that key, and can relay any proof besides. |
| Sign each call with a date | It needs the caller's clock, and a list of used calls that outlives leaders and restores. A copy of `hold_proofs` or `group add` could undo the next command. |
| Sign a challenge of the leader's | Chosen. It stores nothing, and costs one more round trip a call. |
| Send the token if a server says that it is of the last release | The thief would say so. The user says it instead, with `Bearer` before the token. |

Only the third was built. Signing alone left three holes:

- `admit`'s answer is a token, which a relay could read.
- A relay could say that a deposit was credited, or refused for good. So answers and lasting refusals are sealed. A wrong token's refusal can't be, so it counts once most URLs give it.
- A relay could send the header now and the body later. So the anchor takes the challenge only once it has the body.

HMAC hashes a key of over 64 bytes, and the last release's members tell one another the token's SHA-256. With the token as the HMAC key, that hash would have signed calls. HKDF avoids it.

Deposits, registrations and removals share a challenge, since they must go side by side, and have IDs or nonces. Every other call spends it, for its own subject.

**What is left.** A relay can deliver a call up to a minute after its caller gave up, unless a later call has spent the challenge. It can try guesses of a weak token against a signature. Tokens that Kestrel makes are too long for that.
