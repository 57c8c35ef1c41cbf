# Costs that grow, and other leads on the wallets

**Found by** reviewers and testers, all models, from reading.

| Lead | Outcome |
|---|---|
| Each process reads the whole book, TypeScript rewrites its open orders, a proof blocks the page, and waits take memory | Speed only, and no answer is wrong. The manual states the first three. |
| `memoryStore()` forgets keys | A rerun is a lost book. Its orders are held, and a skip finds each one's own payment by its salt. |
| A keyed TypeScript order looked up every nonce that was not anchored | Ended when one list took the place of the lookups. A story holds it to under 15 calls with 60 such nonces. |
| The exchange example takes no lock | [It does now](exchange-stops-after-node-outages.md). `TestOneExchangeAtATimeKeepsABook` starts two on one book. It still saves its book whole, as its stand-in for a transaction. |
| A file that `pay.mjs` left, a mistyped address, an unquoted `1,200`, a title | See [the file](known-8b-pay-mjs-reports-old-payment.md), [the address](mistyped-address-is-paid.md), [the amount](known-8a-unquoted-1200-pays-1.md) and [the title](title-shaped-like-a-row.md). |
| No node had receipts for 18 sampled payments of one large run | Not run again. [Pruning](../owners.md) is still only the presumed cause. |
| A node that replays over 23,000 batches may serve proofs of over 8 MiB | By reading, it can't to either client. They ask for eight headers, and the handler cuts every proof to that, whatever made it long. |
| A payroll's rerun once took 15 to 17 s | Not reproduced. Of 40 payrolls that were killed at a random moment, on three busy cores, the rerun took up to 2.8 s for 300 rows or fewer, 4.5 s for 5,000 and 10.9 s for 12,000, and a second rerun up to 1.7 s. With the first listed node paused, 2,000 rows took 11.5 s, and 7.4 s when all were final, since the preview and the run each wait for its list. |
