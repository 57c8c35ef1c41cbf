# The ledger chooses a payroll's sheet

## The problem

Testers, who were models, had a corrected row pay beside its first amount in six ways. A row's ID holds its terms, so the correction is a new order. Each wallet guarded against that from its book and one node's table, and neither shows a row that is on its way.

## What was tried

`internal/lab/payrollmodel` searches every interleaving of two or three devices, with crashes, resets, old proofs and posts that arrive at any time. It began as a reviewer's script, without a row's own void.

| Design | What breaks |
|---|---|
| Plan from the newest block | A changed row pays twice. |
| Leave the amount out of a row's ID | A changed payee pays twice, and so does an unchanged sheet beside an older wallet. |
| Stop the old round, then seal the next | A run takes a cancel's stop for its own, and pays after the cancel has succeeded. |
| Seal, then stop | Only a row that a wallet from before seals still has on its way. |

The last was built, and `docs/orders.md` of release `3a79a525` has its steps. The model also fails if any step is left out: if a committed seal is trusted, if the paid rows are not looked at again, if a cancel begins from an old proof or ends at any stop, or if a row's void stays behind in its round.

Stopping round 0 of every payroll would close the last gap. It would cost each payroll another fee and wait for ever, against a risk that lasts 20 minutes from an upgrade.

## What the code adds to the model

- Records have only seconds, so a tie between a stop and the next seal counts as a cancel. A run signs its stop from the second after its seal.
- A record has no reference. The wallets fetch a seal's payment, and the Go book keeps its reference. A seal that nobody shows is taken for another sheet's, which costs two fees and is safe.
- A stop's reference shows whose it is. Another payroll's stop, in a series with the same 20 bits, moves the rows on as a change of sheet does.
- `--corrected` covers only the rows that had paid when the run was planned. If an old row wins the race with the stop, the run fails.

## Mistakes on the way

- In TypeScript, a look that failed half way had already moved the rows to another sheet's round, and the next try signed them there. A try that follows a failure now looks again first.
- A cancel with no book first stops round 0. While finality was late, it never reached a changed sheet's round. It now reads the rounds meanwhile.
- The wait for the anchor's checkpoint first used `sync.OnceValues`, whose mutex stopped the simulated clock of the wallet's models.

## Cost

A payroll costs one more fee and one more wait for finality. Each change of its rows costs two of each. No payroll begins while proofs are held, even with `--wait committed`. A run that is taken over may leave `lapsed` rows in its book, until the right sheet is run there.

On four local validators with blocks of 1 s, on a busy machine, a payroll of 2 rows took 2.0 s twice, against 0.8 and 1.0 s before. One of 50,000 rows took 4.9 s twice, against 5.3 and 4.8 s.

TypeScript's list of sent rows is gone, and with it the advice to change no row for 20 minutes. Go keeps its refusal of a changed row that its own book has on its way, which costs no fee.
