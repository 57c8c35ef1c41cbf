# A revoked nonce payment that had failed

## The problem

Nonce 0 fails, a deposit comes, and nonce 1 spends it. After a reset the new fork makes the deposit before any holder is heard. Nonce 0 then pays, and [nonce 1 fails](bugs/failed-payment-takes-later-deposit.md).

No policy can mend that. By the ledger's rule nonce 1 enters only after nonce 0, a payment that is covered pays, and only its payer can sign another. The deposit can't wait for a holder, which may be away for 70 minutes. So a fix must change what makes a batch valid.

## The options

At first none was built. The second has since been, as protocol 7.

| Option | Judgement |
|---|---|
| A payment that had failed may fail again, whatever the balance | It is simple, and would replace all the rules for failed orders. But a hostile old set could then certify any pending payment as failed, and the new fork would drop it for `insufficient_funds` though it is covered. That is a worse wrong answer, and no replay could catch it. |
| A covered payment may fail, if its sender's later payments in the same batch leave too little for it | A replay can check this. But any hostile proposer could then choose which of an overdrawn sender's nonces fails, with no reset. All the nonces between must fit one batch, and wait until every orphan is read. It needs a new version of the protocol. |
| Withhold nonce 0, and let its payer void it | The payee gains nothing unless the payer acts, and the account is stuck for up to an hour. |

Anyone who has nonce 0, such as its payee, can also post it before a holder is heard. None of the three would stop that.

## What was built

A covered payment may *yield*: it fails, if a later one of its sender's pays in the same batch and leaves less than the first would have cost. So `insufficient_funds` stays true, and a replay checks it. The three checkers' ledgers learnt the rule.

The objections were met so:

- **A hostile proposer's choice.** Voters take a fresh batch with a yield only within 70 minutes of a reset. They refuse the yield of an owed payment that had paid. Otherwise such a proposer can, in that time, choose which of an overdrawn sender's nonces fails.
- **One batch.** The payment is withheld until all orphans are read and nothing else is ready, so only what waits for it lies between. A batch is never cut between a yield and its reason, and may pass the proposer's own limit for that, up to 20,000.
- **The wait.** It ends 5 s and three block intervals before a payment behind it expires, once its sender has 20,000 behind it, or after a minute if a gap is the cause.

The build still speaks protocol 5, since released homes are on it. That makes three versions, where the rule was two.

## Wrong guesses

The random stories now hold nonce payments and conversions that fail. They showed each of these:

| Guess | What happened |
|---|---|
| Wait for any blocked payment that needs the money | Nobody can close a gap behind a withheld nonce, so about one seed in nine stalled. A sender's own gap is no longer waited for, and the stories put none behind a failure. |
| A payment that is not covered need not be withheld | One behind a gap entered with the payment that closed it, by then covered. |
| Never hold back a sender that has a gap | Shelved orphans look like gaps. Over a hundred of 3,000 seeds lost a payment. |
| Count blocked payments after all the ready ones | Money that came later was counted for one that came earlier (seed 2642). |

The simulator showed three more. Voters at first took only yields that they knew to have failed, and so refused a proposer that had read further. Liars that offered orphans and sent none kept a payment withheld, so such offers now count for 16 s. And a gap from a hole never closed, which kept a key waiting until its payments were about to expire.

Matching a batch's failures by signature was dropped before it ran: a forgeable key can sign two payments alike, and a stored batch must always replay.

## What is left

- No batch can hold both payments if a gap, or over 20,000 waiting payments or `max_batch`, lies between them. `TestOpenAPaymentCannotYieldToOneThatNoBatchReaches`. The ledger would have to keep a debt of each yield from batch to batch, or take the first option, [which was tried](bugs/no-batch-reaches-the-payment-to-yield-to.md).
- In 5 of 3,000 stories (the first is seed 666) the wait for a gap runs out. In those that we traced, the withheld payment waits for money behind another sender's gap, and that sender waits for it.
- Nothing was timed. Execution makes one more call for each payment.
