# One name for a payroll

## The problem

[The design before](one-identity-for-an-order.md) let a payroll go on under whichever spelling had paid, had begun first, or was in the book. Devices see different things, so they chose differently. A tester, which was a model, showed eleven bugs: by a book that no other device has, by a waiver, by a tie within one second, and by cancels that looked under the wrong name.

## The rule

A payroll is sealed and signed only under its plain name, so nothing is chosen. Every other spelling is a *former name*, which only an earlier release has signed. It is treated as a round before the first:

- A row that has paid under it is paid, and one that was cancelled there is cancelled.
- A run stops it after the seal and before any row, if it was given, is in the book, or has begun.
- That stop is no cancel, since it follows the plain name's seal. A cancel always stops the plain name too.

## The options

| Option | Why not |
|---|---|
| Mend each case of the choice | A waiver or a lost book can always hide what another device chose by. |
| Go on under a former name once it has paid a row | Nobody else can look padding up, so their cancels would not bind. |
| Forward each row, as a single order is | The last release would then see them closed, but it doubles the fees of every such payroll, for ever. |

The first version of one identity also signed the plain name. It lacked the first and third points above, so a half-paid payroll had to keep its name, and a run took its own stop for a cancel.

## Cost

A name in NFD or with padding costs one more fee and two more waits for finality, once. The second wait is for the stop's [label](memos.md).

[One bug](bugs/last-release-calls-paid-payroll-cancelled.md) came back. The last release takes that stop for a cancel, and pays again if its user adds `--cancelled pay`. That needs a device which was not upgraded and a flag, and most of the eleven needed neither.

## A forward for the last release

That release reads only the given spelling's series, and goes on to the next round after any stop. So no number of stops ends it. These ways were checked against its code, and only the last was built.

| Option | Why not |
|---|---|
| Sign under the given spelling until the plain one has begun | It is a choice again, which a waiver can hide. The last release's rows in NFC would then pay beside these. |
| Forward each row | It takes each for a clash of keys, and advises paying that row alone. |
| Close each row with a payment whose terms are all zero, which it takes for pruned, and so for paid | It doubles the fees for ever. Done before the rows, it calls unpaid rows paid. Done after, it leaves a gap. |
| One forward for the whole payroll | Chosen. It counts a paid row that its sheet lacks, and refuses the sheet before it looks at cancels. |

The forward follows the stop and its label, and precedes the rows. It costs one more fee and wait. It is made once, so one that fails because the balance was spent in that second leaves no guard. `--corrected` overrules the refusal, so the bug is narrower, and not gone.
