# A second look for false answers

This review had no part in the fixes in [fate](fate.md), [stale-answers](stale-answers.md), [health](health.md) and [ordinary-mistakes](ordinary-mistakes.md), and used the product from its manual. Each run below is one run, on local chains of four validators, on a busy machine. Only the chosen options were built.

## What held on real processes

| Tried | Got |
|---|---|
| Eight payments in a row, with two of three nodes behind links delayed by 40 ms; five equal payments at once | All paid, once each |
| One healthy node and two cut-off followers | No balance, exit 1, and the reason for each node. History came from the healthy one. |
| A 64 MB tmpfs filled by another file, under 3,000 payments a second | The node stopped and named the file. Started again, it waited, and was voting within 12 s of the space being freed. None of 214,286 payments was lost. |
| `kestrel check` on that load; offline with no survey | Exit 0; exit 1 |
| nginx with its default buffering and gzip; as a balancer; under a path | Events came at once, and payments and balances were right |
| A retry with `--nonce`; another chain's genesis; bad queries; an anchor with no `data/`; a node that missed a reset; a short copy of the anchor's log; a mistyped or zero payee; `retain = 20`; `root@a`; secrets in a URL; a joiner's token; an unready joiner | As the manual says |
| One payer opens 72,000 accounts, while another opens one every 4 s | The other waited 0.7 to 1.0 s throughout, so the burst needs no share for each payer |

Not tried again on real processes: the floods of connections, a failed fsync, power cuts, machines' clocks, IPv6, the live page, and answers after pruning. They rest on their own tests.

## What did not

**A copy of a running home signed twice in 13 s,** and both copies said that all was well. A new process always replaced a peer's link, so the two took turns.

| Option | Why not, or why |
|---|---|
| Stop on seeing an own signature that the record lacks | It comes after the harm, both copies see it, and a restored disk looks the same. |
| Stop when a peer reports a second process | One liar could stop every validator. |
| A peer keeps the process that it still hears | Chosen. It needs nobody's word. A restart that left its old link open waits up to 3 s, and one more dial. |

With that, the copy got no link in 15 s, warned `key_in_use`, and took over when the first was stopped, with no evidence against the key. A network that is split between the two can still make them sign twice.

**An unused copy of the anchor's home signed alone.** The mark that called a folder new was copied with it. Nothing on a disk can show that it is no copy, so the mark is gone and a new chain takes the same roll call. A script that uses the anchor before any validator now needs `--alone`.

**A slow anchor held back a restarted node's clock,** so that it refused every batch. A committed batch is a second witness, since a quorum accepted its time. It gives no lead: with the anchor's 5 s, nodes that all ran fast would gain that much at every block. Reading that code also showed that health compared the anchor's times with the machine's clock, and would call a slow anchor down. It now converts them, and warns `clocks_differ`.

**A payroll paid twice** if it was mended and renamed, if its record was an older backup, or if it had a `--name` and no record. A new payroll is now refused if it shares any row with another, which costs a `--name` for each month's salaries. And the record must hold every payment that the outcomes file shows. An old record with no outcomes beside it still can't be noticed.

**Two wallets with separate records signed one payment.** Only the expiry can differ, so its default is now drawn from 600 values. That makes the case rare and does not close it, and an order with its own expiry is as before. Closing it needs a field in the payment, which changes the released format. Random signatures would not do: a payment's ID and proof don't cover its signature.

**A leave before a join, or a mistyped stake, was taken in silence.** `register` now works out the set after all posted registrations. It refuses only what makes things worse, so a chain of three can still grow. The anchor does not enforce this, since a key must always be able to leave, and two commands in the same instant can both pass.

**Damage to the receipt index waited for a client to find it.** Checking it at start would cost a read of about a seventh of the history, so it is read in the background.

**`status --check` passed on any server that answered JSON,** and a node's answers did not forbid caching.

## Left open

Four nodes shared a 64 MB tmpfs, with proofs held and 5,000 payments a second. They refused payments in good time, warned, and stayed up. But they went on refusing once the proofs were anchored. Only whole log files of 64 MiB are deleted, and each node had 14 MB in its only one. So a node with less history than one file frees nothing, and needs space freed by hand, as its refusal says. Starting a new file when shedding would mend it.
