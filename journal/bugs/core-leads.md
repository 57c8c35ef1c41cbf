# Where each lead in the core was settled

Models wrote these leads down from reading, or after seeing something once.

| Lead | Outcome |
|---|---|
| A fork's age counted from the published deadline | A bug: [fixed](long-outage-kills-fallback.md) |
| With the relay off, a node answered from the old fork for 4 s | [No bug](joiner-never-cut-off.md) |
| A joiner that was cut off just after registering halted the chain | A bug: [fixed](unstarted-joiner-counts-as-live.md) |
| `signer/` had no lock | A bug: [fixed](blank-record-commits-twice.md) |
| A second process with a key may win a restarted peer's link | True, and no peer can prevent it: one that has just started has heard neither. But the copy signs only once it hears a quorum and [the anchor lists its record](moved-key-signs-twice.md), and the first stops when it reads that. Tested in the start-up machine, and not on real processes. |
| A hidden joiner is never ready before it registers | True, since it hears only its sentries. The [manual](../../docs/launching.md) now says to register with `--unready`. |
| A `signer/` that is renamed away and back passed for sound | [Its witness](known-4-restored-homes-commit-twice.md) now decides |
| `may_stop` is true for a leaver that has registered again | Only until it has read that registration, since it goes by the key's newest. By reading. |
| A validator whose inbound packets were dropped said `cut_off=false` 6 s later, just after a reset | Seen once, before [the exception for the coming set](joiner-never-cut-off.md) went, which may be its cause. Not reproduced. |

Three limits that reviews had listed were weighed again, by reading.

**An absent joiner can halt the chain.** This follows from promise 3. The anchor takes no proof that leaves an overdue registration out, and then only a fork block that a quorum of the new set has signed. If that set's absent stake is a third, no such block can exist, whatever validators do. Until the last half epoch they hold the registration back, and `register` refuses it unless told otherwise. `kestrel remove` ends the halt, which `TestRemovalFreesAChainThatAnAbsentStakeHalted` shows.

**Lag behind the anchor is paid twice,** with `anchor.relay` off, at a key's first start: once for the anchor's fresh word, and once for the `started` entry. `TestJoinersWithOnlyAKeyStartAfterTheDeadline` has both joiners 4 s late, and a block still follows the fork block within promise 5's 10 s. The second wait does not overlap the first, since a key asks for its start only once it knows that the log lacks it. [A third wait](first-start-puts-off-a-renewal.md) is gone. A hostile turn on top would miss the 10 s, which is [a known issue](lag-is-paid-twice.md). With the relay on, which is the default, peers pass the entry on at once.

**While the anchor is down, a restarted node neither votes nor answers.** A node that has read of a new fork and signed for it can lose both facts with its disk. Only the anchor knows every fork, so without its word the node could sign for a lower one, against promise 1. Peers can't stand in: those of a replaced set may all lie. Promise 5 needs the anchor anyway, since it promises anchoring. Nodes that keep running go on committing.
