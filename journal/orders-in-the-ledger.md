# Orders in the ledger

## The problem

Wallets guessed from nonces and history whether an order had paid. A lost book or a second device could pay twice, and one waiting payment held up all of its payer's later ones. So the ledger now refuses a second payment for an order itself. [The manual](../docs/orders.md) has the rule. This entry says why it has that shape, and what it costs.

No bounded state can refuse arbitrary IDs for ever. So the ledger remembers a window, refuses whatever is dated before it, and proves what the window holds.

## The rule, against its first sketch

The sketch was a ring of entries with one hash index, the test "the order is not in the table", and trees sealed every 64 s. These parts changed. All were settled by reasoning, several after a model that had not written the rule attacked it.

| The sketch | What is wrong with it | Now |
|---|---|---|
| The key hashes the ID alone | One ID with two dates is refused for 20 minutes and then pays, and history can't tell the second from a renewal of the first | The date is hashed too |
| A single order's series comes from its ID | One stop ends one in two million unrelated orders, for good | One bit of the salt says whether an order is in a series |
| A void has no terms | An order whose key collides takes another's void for its own | Voids and stops carry 64 more bits of the hash |
| "Not in the table" | The result depends on the table's size, and every lookup must cover all of it | "No record at or after its since". The proof of exactly-once is the same, and a fresh order asks two to four filters. |
| Any stop converts a key | In a fallback it can overtake nonce payments that are owed, and cancelling a payroll converts a key unasked | A conversion names the nonce at which it enters |
| A conversion bars nothing | A worker that reads nothing pays an invoice that the last nonce payment had paid | It bars the orders dated up to its since |
| Only sealed trees prove absence | A cancel waits up to 64 s for its proof | The newest span is hashed again in each batch |
| Trees are sorted by a hash | A payroll needs one proof for each row | They are sorted by payer and key, so one proof covers a range |

The fourth row has a price. A program that signs a retry with a since from its clock pays twice at once, where the sketch would have hidden that mistake for as long as the table lasted.

A conversion first barred orders up to the second in which it *entered*. That was wrong. A fallback makes it enter again later, and it would then bar orders that had been committed after it.

Numbering a payroll's rows by their place in the sheet would have left 45 bits for the series and made rows collision-free. It lost because a sheet may be sorted again or grow between two runs.

## The table

A node holds several states at once: the final one, the head, a loan, frozen views and drafts. A ring with an index would have to be copied or undone for each. So the table is a list of spans that never change, and a state holds one pointer to it. Branching, undoing, leaping and freezing copy that pointer, and readers take no lock on the spans. The ring was not built, so there is no figure for it beside these.

Each span has a Bloom filter whose bits for a key lie in one word. The first version asked the filter of every span from a payment's since on. That is cheap for fresh orders, but an old payroll, or an attacker, asks them all:

| Every order is dated at the floor of a full table | A filter for each span | Also one for each sixteenth, and lookups 64 at a time |
|---|---|---|
| Batches of 600,000, so 28 spans | 1.93 µs a payment | 0.96 µs |
| Batches of 70,000, so 240 spans | 12.7 µs | 1.46 µs |

Those are single runs, and the two changes were not timed apart. The guess had been 5 ns for each filter asked, and it was 50.

## Costs

`BenchmarkOrders` times the ledger's whole share of a batch on one core: finding accounts, executing, hashing and applying, among a million accounts. These are three runs at once, on an AMD EPYC that other work kept busy.

| A batch each second | By nonces | By orders |
|---|---|---|
| 600,000, dated 2 s ago | 0.38, 0.39 and 0.42 µs a payment | 0.69, 0.73 and 0.77 µs |
| The same, all from one payer | | 0.52, 0.59 and 0.60 µs |
| 600,000, dated at the floor | | 0.99, 1.05 and 1.09 µs |
| 70,000, dated at the floor | | 1.05, 1.07 and 1.24 µs |
| 3,000, dated 2 s ago | 0.77, 0.89 and 1.02 µs | 1.30, 1.37 and 1.50 µs |

The table was full in all but the last row. Before the second level of filters, and on a quieter machine, one run of the first row gave 0.38 and 0.49 µs. So the mending of the worst case may have cost the usual one up to 0.2 µs, in building the extra filters. That was not timed alternately. Those filters could be built beside the lane.

- **Memory.** A full table and the half that is kept for proofs take 479 to 494 MB, for all of a node's states together. A snapshot or a loan gains 268 MB. The time to write or fetch that was not measured.
- **Proofs.** That one order is open takes 2.1 KB of JSON for each span since its date. From the floor of a full table with 256 spans that is 540 KB, made in 10 ms. At 3,000 a second a span lasts 22 s.
- **A chain with no orders** has no table. Decoding the kind and asking the standing take under 2% of the ledger's time in a profile. In six alternate runs of `BenchmarkBlock/200000`, adding a batch took 98 to 136 ms at `10d83d2` and 103 to 161 ms now. The new code was the slower in five, but the machine was too busy to show so small a difference.

## Proving what the floor has passed

An order needs its proof of absence just when the floor has passed it, and by then the state has let those records go. Keeping them in the state would double every snapshot. So a node keeps half a table more in memory, outside the state.

That was first at least 4,096 records. In `scenarios/orders-full-table.toml`, whose table holds 2,000, one run of two then left 166 rolled-back orders with no proof, because the renewals themselves pushed the records out. A run at a higher rate left 218. The least is now 2²⁰ records. The same can happen to the default table once 25 million orders have followed an order's since, which is 42 s at 600,000 a second. Such an order is safe, but a wallet can then renew it only by counting its account's payments in history.

## Evidence

- `TestNoOrderPaysTwiceOrPassesItsStop` runs 600 seeds of workers with no book and wrong clocks on the real ledger, with a table of three, replays and resets. It also holds every proof to the log. `TestEveryWeakerRuleFails` shows that the same test fails with no floor, with a since that may lie ahead, with no stops, with renewals from an unanchored proof or from the clock, and with a stop dated before its series.
- The ledger's and the store's random tests compare roots with a plain model that shares no code with them, through branches, undoing, snapshots, loans, restarts and full disks. The audit computes the same roots a third time, from the manual.
- The Go and TypeScript verifiers of `10d83d2` were run on `chain/testdata/orders.json`. Both accept the proof of a converted account, and those of a paid order, a failed one and a nonce payment. Neither accepts a converted account as proof that a paid order expired. They reject the table's proofs, which they don't know. They do accept a second stop as the rival of the first, since the two share a nonce. That needs a payer who makes two payments with one key enter, and a verifier that knows orders refuses it. The released command line also showed a balance, a receipt and a history from a running chain with orders.
- `scenarios/orders.toml` and `scenarios/orders-full-table.toml` take mixed loads through a carry, a fallback and a full table. `audit/run` passed with seed 1, on the default table, and with seed 3, on a table of 40.

## The finer rules

The manual leaves these rules of plain orders out, since the supplied wallets sign transactions.

A payment for an order may enter a batch only if all of this holds:

1. Its since is above the floor, and the batch's time lies between its since and its expiry.
2. Its order key has no record at or after its since.
3. Its series has no stop at or after its since.
4. Its sender has made no nonce payment, or has made a conversion with an earlier since.

Times are whole seconds. A payment holds only its expiry, and its since is always 20 minutes earlier. That interval can never change, because it would move the since of payments that are already signed.
- **A stop alone does not show that a row is unpaid,** because a stop may have any since from its series' date on. The table's proof shows it.
- **An order that has no date, or is older than the table, is looked up in history.** An account's nonce counts all of its payments, and no payment can enter twice. So a wallet that has proved as many distinct payments as an anchored account counts has seen them all. It may then use the time of that account's batch as its since.

A single order's key has 69 bits of hash, so two orders of one payer can't be told apart if those bits and their terms are all equal. A row's key has 20 bits for its series and 49 for the row. So about one pair of series in a million shares its bits, and a stop of one also ends the other's open rows, if they are dated no later. Voids and stops carry 64 more bits in their reference.

A conversion names the account's next nonce, and enters only at that nonce. So it overtakes no payment that its signer knew of, even after a reset. It bars the orders that are dated up to its own since. A nonce payment may have paid a barred order, so the supplied wallets refuse it.

A conversion, or a first order, also waits for its key's [revoked payments](../docs/replay.md#how-an-entry-ends). If two nodes say that those wait for nonces which nothing holds, the Go wallet and `kestrel wallet` void those nonces, for one fee each. The revoked payments then pay, so the key must [migrate](../docs/guides/migrating.md).

**A converted key takes no more nonce payments,** so programs that know no orders can't pay from it. They can still verify its balance and the payments that it made. Its account's `nonce` is 2⁵², plus 2⁵¹ if it had made nonce payments, plus the number of all its payments.

| Claim | Shown by |
|---|---|
| The order is paid | The payment's place in a batch, and its terms |
| The order is cancelled | A void's record, or a stop's with no earlier record of the row |
| The order is open | No record since its date |
| This payment has not paid, and never can | No record since its since, and an expiry or a floor that has passed it. Or another payment's record. |

A node also keeps at least half a table of spans below the floor, so that it can prove that an order which the floor has passed did not pay. Those are in memory, and a restart loses them.

Older spans are on disk, for as long as the node keeps the batches that made them. An archive keeps them longer. A proof reads them only if it is [asked to](../docs/api.md#many-orders). It takes about 3 KB for each span since the order's date, which is 12 MB a day at 3,000 orders a second, and a node keeps at most 16,384 spans. A node has none from before the last snapshot that it fetched from a peer, so after a 410 a wallet asks another.
