# One rule for validators that missed a restore

## The problem

A tester, a model, showed two halts after an ordinary restore, each 3 times of 3. One validator of four had alone read the last proof, and missed the roll call. Another then went down.

1. The latecomer's waiver waited for its block to be logged again, and that waited for a quorum to save the block's notice, which needed the latecomer.
2. The operator removed the validator that was down. That gave the latecomer over a third of a set which had never signed. With no waiver due, it counted as the holder of a rival history, and every member exited for good.

Both have one cause. The anchor asked "could this reader have its waiver now?" for three different purposes: to give the waiver, to count it in a roll call, and to excuse its other history. The answer depended on what had been logged since the roll call.

## The rule

**A latecomer is judged by what the roll call decided.** If a quorum answered it, and this log can still keep the latecomer's final block, then the latecomer counts in a later roll call and condemns nothing. What it knows is taken from it: its notice and its proof in a roll call, and afterwards its proof, which is logged again at once. That block was final once, so a second quorum adds nothing.

| Other option | Why not |
|---|---|
| Give the waiver on the strength of the notice | The node's log would lack a block that it has called final, for as long as the quorum takes. |
| Count the latecomer as having saved the notice | It has not saved the roll call's entry, which is what keeps a second restore from reviving a lost reset. |
| Log any notice that comes back, at once | The model finds a reset that takes a final block back, in 12 steps. |

## The model

[The first model](group-model.md) has no notices, no liveness, and no validator with a lost history, so it could show neither halt. A second one, in the same package, has one anchor, three honest validators and a liar, two blocks, a reset, and restores to any prefix. It checks that no reset takes a final block back. From every state with one restore at most, it also lets the honest three go on without the fourth, and demands that they come to rest on one log.

```sh
go test -v -tags faults -run Latecomers ./internal/lab/groupmodel
```

With two starts, it finds no fault in 1,498,573 states. Each of five weaker rules fails within 50,000. Two of those are the released rule's halts, and the next two showed something that nobody had reported: **a latecomer that counts in a roll call must hand back its blocks.** The released code counted one without its notice. A test of the real service then [lost a final block](bugs/latecomer-keeps-its-notice.md) in that way.

## Wrong guesses

- The model at first gave no waiver to a reader that holds a lost start, and found a halt that the code does not have.
- We expected it to show that a waiver must accept any later proof, and not only the first. That needs two latecomers with different proofs, and so seven validators. `TestTwoLatecomersWithDifferentProofsBothGetWaivers` has the case.

## What it does not cover

A latecomer that holds a lost start counts in no later roll call, since its history may be the newer one. It gets its waiver once the anchor signs.
