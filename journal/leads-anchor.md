# Leads about the anchor

A model settled these by reading, but for those with a link or a test.

| Lead | Verdict |
|---|---|
| A member of `babb51e` credits a refused deposit, or loses refusals past a summary | [Fixed](bugs/member-taken-back-credits-refused-deposit.md). |
| A repeated `register` posts twice | [Fixed](bugs/anchored-registration-is-posted-again.md). |
| A late undoing of `anchor_key` names roll calls by the retired key | [Fixed](bugs/late-undoing-names-roll-calls-by-retired-key.md). |
| A refilled gap gets no movements | [Fixed](bugs/filled-gap-hides-movements.md). |
| A gap loses refusals, and a refill adds no deposits | No longer so. Summaries keep refusals, and `fillGap` adds the rows. |
| Repeating a repair that has begun opens a proposal | False. `bringForward` leaves out a setting whose newest change has begun. |
| `AwaitsRepair` guards only two rules | The others wait by `BeginsWith`: `TestAMistakeWaitsForARepairThatAThirdChangeHoldsUp`. |
| Voters take a batch that makes only a mistake | No longer so. `TooEarly` refuses one that is passed over. |
| Proofs starve registrations | No longer so. Calls get a turn after each proof. |
| `group reform` ignores the log's version, and checks no list | It does both now. |
| A last lag is lost in a power cut | `Begin` now keeps it. |
| A leader never forgets that a validator differed | `RollCall.Matches` now does. |
| `group status --check` passes just after a member stops | [Fixed](bugs/group-check-passes-a-stopped-member.md). |
| `register` and `rules approve` ignore `anchor.key` | They go by it now: `TestAHomesCommandsGoByItsAnchorKey`. The warning `key_retired` names that setting too. |
| A node with `anchor.key` can't go back to `babb51e` | True of any new setting. The changelog gives the step. |
| A repeated `rules propose` exits 1 after the enactment | It changes nothing, and says so. The manual now does too. |
| A certificate's file that ends between two intermediates is taken | True. It is byte for byte a chain whose authority has dropped a link, as authorities do, so refusing it would refuse renewals. |
| Thousands of grants break a summary | False. A summary is handed back in parts, and its decoder takes arrays of any length. |
| Of two `admit` commands on a halted chain, the larger exits 0 | No longer so. [Neither does](bugs/lost-grant-is-lowered-with-no-quorum.md). |
| The refusal of a token advises `Authorization: Bearer` | That still works, and is what `curl` needs. |
| A stolen key's list is taken through the proxy, and the steps restart a group of two | [Fixed](bugs/stolen-home-reseats-the-group.md), but for a roll call. |
| A member of `babb51e` agrees with any clock | [Fixed](bugs/only-upgraded-member-has-fast-clock.md). |
| An overruled `escrow=true` is called "about to begin" | No longer so. `opensEscrow` asks what would begin now. |
| `MostFee` counts a mistake behind a third change | Only if its repair was enacted before protocol 7. It then counts too much, which is safe, and proposing the repair again ends that. |
| A pod's note of the last reset ends with a reboot | The manifest now keeps one on its volume. It has never run. |
| A member that was down keeps a reset that a roll call gave up | False. `HasLost` passes over one whose history has parted from the log's. |
| Only the leader's note of a reset counts | No longer so. `recallLostResets` takes every member's. |
| A full `/dev/shm` stops a member | No longer so. `rememberReset` only warns. |
| Movements in a gap that is only partly refilled stay `gone` | True. Each row needs the hash of all before it. They are in `/v1/log`. |
| A member that once heard a majority takes no list until it restarts | True, and meant. A restart is all that it needs. |
