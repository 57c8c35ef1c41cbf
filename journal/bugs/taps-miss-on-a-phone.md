# Taps opened other blocks, and a result was off the screen

**Found by** a tester, a model, in Chromium on a real chain.

**How it showed.** On a phone, six taps of six on the live page opened another block. The example's form emptied, and its order was below the screen.

**Cause.** The row keeps still under a pointer, but a finger gives no warning.

**Fix.** The first tap only stops the row, until a tap elsewhere. The example scrolls to a new order.

**Cost.** A block takes two taps to open.

**Tests.** `TestATapOpensTheBlockThatItWasAimedAt` and `TestTheExampleSaysWhatHappened`.
