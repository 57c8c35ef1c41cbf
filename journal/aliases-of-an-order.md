# The aliases of an order

## The problem

The ledger knows an order by a hash of its ID's bytes and its date. A device with no book paid an ID again if it was given another date, no date or other padding. A tester's script and two expected failures showed that.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Leave the date out of the key | The last release's wallets would sign each order under another key than this one's, so every correct repeat across the two would pay twice. The table also forgets after a day. |
| Have each dated order take the undated key too | It doubles the fees and the table. |
| Refuse an ID with any other date | The released manual says that both pay, and a monthly `rent` relies on it. |
| Have dated orders read the table | A fleet's table has millions of records. |
| Try likely aliases against recent payments | Chosen. |

## The design

Before a wallet first signs an order, it hashes the ID with likely dates and paddings, and looks for those keys. An undated order has all anchored records already, and asks a node for the later payments. A dated order asks for the payer's last ten, and for the payee's if the payer has more. A match counts on its proof, or on its signature while a reset has reverted it.

A match is refused, and not reported as the order's outcome, since the payer may have meant two debts. TypeScript used to take the ledger's date into its book. It now withdraws the unsigned order.

## Costs

Each new order with an ID of the payer's makes one or two more calls. The time was not measured. A dated order goes on if no node answers them, so that history stays optional.
