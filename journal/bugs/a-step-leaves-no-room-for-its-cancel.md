# A payroll's step left no room for its cancel

During a halt, a node took a payroll's five steps and then its cancel. When the chain went on, one step paid, though the cancel had been at that node for 3 s. The wallet reported this truly, and nothing was paid twice.

`TestRowsThatWaitOutAHaltLoseToTheirCancel` showed it in 3 of 48 runs of `fe381d72`, and in 5 of 22 later runs on a starved machine. We first blamed heirs and the budget for offers, which were new, but builds before them failed as often as those after.

## The cause

A turn is offered so many payments, and an eighth more of those that wait for no other. The first step filled the room. If a second step then counted as waiting for no other, it filled the spare room too. Nothing more was offered to that turn, so its proposer had the steps and not the cancel.

## The mend

The spare room takes only what fits in it, and a cancel always fits. `TestATransactionLargerThanATurnsSpareRoomTakesNoneOfIt` failed first, and the test above then passed 84 times running.

Many small payments can still use the spare room up. A cancel then waits for the next turn.
