# One judgement of health

**Problem.** Four things judged health, each in its own way: the overview's warnings, `/readyz`, the page's texts and the
alert rules. All counted *linked* stake, so they said that all was well while 44% of the stake was linked, not voting,
and blocks had stopped. The rules also worked out rates from counters, which depends on the scrape interval:
`changes(kestrel_head_height[1m])` sees one sample at Prometheus's default of a minute, so it always fired.

**Mechanism.** `Overview.Warn` is a pure function of facts, and everything else shows its result. `/metrics` gives it as
`kestrel_warning{code}`, so a rule adds only a delay and a severity. A test makes `promtool` raise exactly one alert for
every code, so a new warning can't be left without one.

| Question | Options | Chosen, and why |
|---|---|---|
| Does `/readyz` fail on every warning? | Yes; only on those of this node alone | The latter. A balancer drops what fails, so a reset or a dead anchor would take every node out just when wallets ask about their receipts. The other warnings are listed in the body. |
| Which stake is voting? | Peers that say so; votes seen | Votes seen. A node with a foreign signing record says that it is free to sign, and never does. |
| How old may a vote be? | The last block; 10 s of blocks | 10 s, since a block doesn't wait for the slowest third. Once blocks stop that window never closes, so only a vote at the stuck height counts. |
| Does a 500 drop the node? | Any; only damage | Only damage, which lasts. A client that found a way to cause a 500 could otherwise empty the balancer. |
| Is the node behind, or the anchor down? | Can't tell; ask the peers | The peers' statuses say how much of the log they have read. Registrations are left out: a flood puts an honest node thousands of entries behind for a few seconds. |
| How does old evidence stop warning? | It lapses; a call to the API; a file in the home | A file, written by `status --acknowledge`. A warning that lapses can pass unseen, and the API has no login. Only four cases are kept for each validator, so the node's count of new ones ends an acknowledgement too. |

Only the chosen options were built.

**Wrong at first.** A test on real processes found two mistakes. A validator that voted at the stuck height, and then
restarted without the anchor, still counted as voting, so in a stall it must now also say that it is free to sign. And
the votes were counted up to 100 ms before the warnings were judged, so the two could disagree on whether blocks had stopped.

**Open.** A damaged index is noticed only when a client's call reads the bad page. The page sees a stopped validator
as not linked at once, but as not voting only after those 10 s.
