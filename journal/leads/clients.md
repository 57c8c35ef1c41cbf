# Leads: clients

A tester, a model, had no time for these. None is a shown bug, and some may have been mended since.

## Seen, with no script

- **TypeScript reads a mistyped address in silence.** `client.history` of an address with a wrong checksum gave an empty page, since `shaped(Hash, …)` lowers its case. `Watchlist.add`, `balance` and `claim` read alike. Go's commands and the API refuse it.
- **The anchor's `/v1/movements` ignores unknown parameters.** `?cursor=3` gives the list from 0, with 200.
- **The example exchange credits a long reference to customer 0.** In the soak, every checkout went there. `wallet request --reference 7` is text, so it would too. See `customerOf`.

## Only read

- **A closed chain's last day has no statement with `--to`,** since `Statement` waits for ever for a later batch. The export's `complete_before` never passes that midnight either.
- **`wallet receipt` and statements believe a long reference on 51 bits.** A payer with a lying node needs only a collision, about 2^26 hashes, to show another. `Signed.Made` would check it in full.
- **A lying node can add lines to an ended statement,** by listing failed payments to the account, which honest nodes leave out. See `Query.wants` in `historyAt`.
- **Go's `wallet await` fails at once** if the nodes keep under ten minutes and no archive answers, even for a request that is a second old.
- **`--unsigned FILE` overwrites a proposal that has signatures** when its command is repeated.
- **Go can't pay an account whose address is a passkey's or several keys',** even if it exists, since `checkPayees` wants a point of the curve. TypeScript can.

## The soak

`lib/soak.mjs` has its usage at its top. `PRUNE=1` leaves history to the archive, `PYTHON=python3` adds `pay.py`, and `FAULTS` names the faults to draw from.
