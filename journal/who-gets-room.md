# Who gets room in the pool

## The problem

Four things cost their sender nothing, or next to nothing.

- **Payments that fail.** The ledger uses up the nonce and charges no fee, so empty accounts filled blocks and disks. A rich
  account can do the same with overdrafts, so asking only for a balance would not have helped.
- **Payments behind a gap.** 16 senders closed a node for an hour. The first guess was the pool's reserve, but the pool evicted
  them as it should. They stayed in the history's table of pending receipts, whose 524,288 places are 16 senders' quarters of the pool.
- **Offers.** Each peer could take half of what was left, so 18 guests took it all (`TestGuestsFillTheOfferPool`).
- **Accounts.** One costs a fee unit and 78 bytes at every node for good. One client opened a million in 67 s.

## Options for payments that fail

| Option | Outcome |
|---|---|
| Charge a fee when a payment fails | It changes the ledger's rules, so stored batches would not replay. An empty account still pays nothing. Not built. |
| Refuse what the balance does not cover | The nonces behind an honest overdraft stall, and its sender never gets a final answer. Not built. |
| Ration them where the ledger builds a batch, which knows each result | Exact, but by then they have taken the pool's room, a forwarding quota and a signature check. Not built. |
| **Guess from the balance at each stage, and ration the doubtful** | Built. |

The guess ignores money that is about to arrive, so a hub that spends what it has just been paid may wait a block. The balance
comes with the nonce that each stage already looks up, and what a sender has spent rides in the map entry that held its nonce.

The first version could be fooled twice. An uncovered payment could pay out of a credit in the same batch, and leave the
"covered" ones behind it to fail for free. And offers lined up before a batch drained their sender kept their room in the next.
Now an uncovered payment that might pay counts as spending everything, and offers are recounted when their sender's balance falls.

Each ration is a floor plus a sixteenth of the payments that pay. A fixed number would not do: the load generator sends one
overdraft in 50, which is 4,000 a batch at 200,000 a second. The proportional part goes by order of arrival, so that an ordinary
batch keeps its order. A flood can use that up, so another 192 go by merit.

Four simulator tests failed at once. They filled batches with up to 13,000 payments from wallets of 400 units, which is the
attack itself. Their wallets are now funded, and their limits are unchanged.

## Offers

Reading validators' queues in proportion to stake was considered and dropped. Clients spread without regard to stake, and
[saturation.md](saturation.md) shows why a backlog should be cut at one age everywhere. Offers that pay have bought their
turn. So stake decides only what is free: room to wait in, and signature checks on offers that may pay nothing.

Splitting the guests' room equally fails when they arrive one by one, or with new keys. The guest that holds most gives way instead.

## New accounts

Each node watches the ledger's size, so the bound is the whole chain's and needs no agreement. While the burst lasts, no payee
is looked up and the rule costs nothing. The price of that is an overshoot of at most one batch. At 100 a second a ledger
grows by 0.67 GB a day, where the client above added 100 GB. A restart gives that node's own turns a new burst.

## Cost

`BenchmarkPeakSecond`, 30,000 payments, `-benchtime 20x -cpu 2`, old and new alternately three times on a busy shared machine.

| Step | Before, ms | After, ms |
|---|---|---|
| Offer | 1.2 to 1.3 | 1.8 to 2.3 |
| Check, signatures aside | 20 to 24 | 21 to 25 |
| Select | 4.9 to 6.0 | 6.5 to 6.6 |
| Submit | 27 to 30 | 20 to 23 |
| Prune own | 11 to 14 | 13 to 16 |

`Submit` does more than before, so its gain is not the policy's. `BenchmarkMarket/90000` gave full blocks before and after, and a p99 within 1%.

## Behind a refused nonce

A node remembers for 2 s the lowest nonce that its backlog refused each sender. The memory is short because the refusal came
before the signature check, so anyone could have sent it. A nonce refused at another node leaves no trace here, so a sender that
has stalled behind a gap is refused too, while the queue stands. Refusing every payment that is ahead was rejected: a sender
that uses many nodes would get one payment a block. The gain under real overload has not been measured.

## What remains

- Each validator's floor of 64 checks counts seats, so 1,000 hostile seats can waste 64,000 checks a turn.
- A guest that forges is barred by its key, and can return with another. It then wastes the guests' turns only.
- About 1,000 funded accounts behind gaps can still keep others' out-of-order payments from one node. Payments in order enter.

## What payments earn was lost in a large set

On 150 machines at 100,000 a second, the longest wait climbed to 13.5 s and stayed there. The first guess was a sender whose nonces came out of order. But in one client's record, all 842 payments that waited over 8 s were overdrafts.

An owner served its line of overdrafts first, and only then cut the payments that earn room for them. It could carry over two seconds of its share of the floor, which is 3 among 150 owners. So once a line had formed it moved by 13 or 14 a second, and one overdraft in 50 brought 13. Later nonces of those senders waited too. An owner now serves the line after each stretch of paying payments as well. In `TestASmallOwnersLineOfOverdraftsMovesByWhatPaymentsEarn` a line of 100 had grown to 103 after 5 s, and is now gone by then.

A rich payer's overdrawn orders still all go to one owner, though its paying ones earn room at every owner. Scattering them too was not built: if the payer were then partly funded, every owner would spend the same money.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### Spending a ration

Owners spend a ration on the oldest payments first, with senders taking turns, and proposers hold each owner to its share. Every second new account goes instead to the largest product of wait and balance, so splitting money among many keys gains none of that half. Once the burst is nearly spent, a payment to a new account goes to its owner even on a quiet chain, so that it passes no older payment.

### Setting aside

- **Setting aside** keeps stuck payments from blocking the rest. A half-full node sets aside payments that wait behind a gap or a ration, once much younger payments have committed. They go on as before, but no longer count toward refusing others.
