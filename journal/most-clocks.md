# A date that binds money needs most clocks

## The problem

The leader's clock was the anchor's. Testers, which were models, showed that one wrong clock in three [skips a notice period](bugs/slow-anchor-clock-skips-notice.md), [renews the cap on claims](bugs/fast-anchor-clock-renews-cap.md) or [blocks changes for a year](bugs/fast-anchor-clock-blocks-changes.md).

## The rule

Each hello carries its sender's date. The leader enacts or begins a change, and takes a deposit or a claim, only while a majority of the members is within 10 s of its own date. If the majority agrees with another member instead, the leader hands over, where it can before its turn begins.

## Other options

None of these was built.

| Option | Why not |
|---|---|
| Hold every entry until clocks agree | One dead member and one wrong clock would stop finality. |
| Never let the log's time fall | One fast clock would last for good. |
| Date entries by the median | Two members that disagree have none, and the date would jump as members came and went. |
| Only hand over | With one member down, nobody knows to whom. |

## What it costs

Those four kinds of entry wait while one member is down and the other two disagree. A member of the last release sends no date, so [its HTTP answers stand in](bugs/only-upgraded-member-has-fast-clock.md). A single anchor still trusts its clock.
