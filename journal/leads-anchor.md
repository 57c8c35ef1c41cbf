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
