# Who spreads a payment: the first node or the owner

**Problem.** [Owners](owners.md) cost every payment a hop, and a hostile owner can delay its senders. Most wallets have one payment on its way, which needs no ordering. So the node that takes it could spread it at once, and hand over only the rest.

**Result.** Owners are kept. The plain alternative has the better median and the worse tail, and copies waste half as many checks again. With two more rules it is ahead of owners in most cases here: by 0.12 s at the median, with a fifth fewer messages. [Why that form is not kept](#why-owners-are-kept) is below.

## The options

| Route | Rule |
|---|---|
| A, kept | On a busy chain, every payment goes to its owner. |
| B | The first node spreads a payment that follows the ledger's nonce or its own runs, while it has credit. The rest goes to the owner, as does one that falls overdue. |
| B+ | Every node also follows the nonces in others' checked runs. It doesn't spread those again, and may spread what comes next. |
| B++ | A node also leaves everything to the owners for 10 s, once over an eighth of one of its runs was wasted. |
| C | As A, but with no quiet route: even one payment goes to its owner. |

[first-node-spreads.patch](alternatives/first-node-spreads.patch) has all three forms of B in 127 lines, and the rig. Every figure is from its base, `3c2e578`, with the patch applied.

## Method

The simulator ran 24 validators of uneven stake, 35 to 70 ms apart one way, with a block a second. `max_batch` is 4,000, and cores and links are scaled to be nearly full at that many a second, the *limit*. 40,000 wallets post 2,400 a second at random nodes, and the busiest 1,000 send a fifth of that. 2% each are overdrafts, copies and swapped pairs. A *fifth* is of the stake, and clients don't post to a hostile one.

Rates and waits are for the 12 s after a warm-up, or for the 10 s of a burst or of bad links. The load then goes on for 6 to 50 s, and costs are over both spans. Ranges are over three seeds.

- *Recovery* is from the end of the first span until each second's p99 stays within 2 s. "No" means that it didn't by 4 s before the run's end. B's steady p99 is about 2 s, so its "no" mostly shows that, and not a backlog.
- *Wasted* is payments in runs that never entered a batch from there, against those paid. Every node receives them, and checks those whose nonce it hasn't yet seen used.
- *Bytes* is what a validator sends for each payment paid, and *messages* what it sends in a second.

## Kinds of traffic

| Case | Route | Paid a second | p50, s | p99, s | Recovery, s | Wasted, % | Bytes | Messages | Cores, % |
|---|---|---|---|---|---|---|---|---|---|
| Even traffic | A | 2,400–2,410 | 0.96–0.97 | 1.46 | 0 | 0.0 | 90–99 | 202–205 | 53–55 |
| | B | 2,400–2,402 | 0.87 | 2.02–2.06 | 0–no | 0.5 | 85–88 | 161–163 | 51–52 |
| | B+ | 2,399–2,402 | 0.83 | 1.37–1.38 | 0 | 0.1 | 84–86 | 157–159 | 51 |
| | B++ | 2,399–2,414 | 0.83–0.85 | 1.38–1.44 | 0 | 0.1 | 84–86 | 158–165 | 51–52 |
| The same at 7,000 a second; 40 validators, limit 8,000; one seed | A | 7,006 | 1.02 | 1.54 | 0 | 0.0 | 83 | 337 | 75 |
| | B | 7,004 | 0.89 | 2.06 | no | 0.5 | 80 | 271 | 73 |
| | B++ | 7,000 | 0.84 | 1.41 | 0 | 0.1 | 79 | 264 | 72 |
| All wallets alike, with no copies, swaps or overdrafts | A | 2,400–2,401 | 0.96–0.97 | 1.46 | 0 | 0.0 | 92–99 | 201–205 | 54–55 |
| | B | 2,399–2,400 | 0.83 | 1.70–1.72 | 0 | 0.0 | 85 | 150–153 | 51 |
| | B++ | 2,410–2,414 | 0.83–0.84 | 1.40–1.41 | 0 | 0.0 | 85–87 | 152–157 | 51 |
| Each payment at three nodes, with eager resends | A | 2,402–2,412 | 0.95 | 1.45–1.46 | 0 | 0.0 | 104–112 | 228–232 | 60–61 |
| | B | 2,299–2,332 | 1.35–1.38 | 2.68–4.69 | no | 52.4–52.7 | 140–148 | 212–217 | 77–78 |
| | B+ | 2,309–2,360 | 1.18–1.23 | 2.89–3.77 | 0–no | 51.8–53.0 | 138–147 | 208–211 | 77–78 |
| | B++ | 2,346–2,407 | 0.92–0.97 | 1.45–1.69 | 0 | 6.0–11.1 | 109–115 | 224–226 | 62–63 |
| One payment in 20 at every node | A | 2,401–2,411 | 0.96 | 1.46 | 0 | 0.0 | 98–106 | 222–225 | 56–58 |
| | B | 2,356–2,361 | 1.08–1.11 | 2.22–2.46 | no | 50.5–51.2 | 129–138 | 195–197 | 73–74 |
| | B++ | 2,357–2,399 | 0.94–0.95 | 1.46–1.49 | 0 | 6.7–7.6 | 102–111 | 217–221 | 58–60 |
| One sender has an eighth | A | 2,399–2,410 | 0.96–0.97 | 1.46–1.47 | 0 | 0.0 | 84–101 | 200–202 | 53–55 |
| | B | 2,405–2,406 | 0.85–0.86 | 1.90–1.91 | 0–no | 0.4–0.5 | 78–90 | 155–157 | 50–52 |
| | B++ | 2,397–2,412 | 0.84–0.86 | 1.41–1.43 | 0 | 0.1 | 78–90 | 155–161 | 50–52 |
| One sender has half | A | 1,756–1,792 | 1.63–2.34 | unpaid | no | 5.4–11.7 | 109–127 | 182–186 | 45–47 |
| | B | 1,754–1,812 | 1.56–1.64 | unpaid | no | 7.4–12.0 | 92–120 | 152–154 | 42–46 |
| | B++ | 1,785–1,835 | 1.43–1.69 | unpaid | no | 6.6–9.3 | 92–118 | 154–156 | 42–46 |
| Posted at 8 followers and the validators | A | 2,399–2,400 | 0.96–0.97 | 1.46 | 0 | 0.0 | 119–128 | 245–247 | 57–58 |
| | B | 2,398–2,403 | 0.90 | 1.96–1.98 | 0–1 | 0.4 | 114–119 | 210–211 | 55–56 |
| | B++ | 2,399–2,416 | 0.87–0.90 | 1.44–1.46 | 0 | 0.1 | 114–118 | 209–216 | 55–56 |
| Posted at followers alone; one seed | A | 2,400 | 0.97 | 1.46 | 0 | 0.0 | 113 | 199 | 55 |
| | B | 2,400 | 0.97 | 1.46 | 0 | 0.0 | 113 | 199 | 55 |
| | B++ | 2,400 | 0.97 | 1.46 | 0 | 0.0 | 113 | 199 | 55 |

## Faults and overload

| Case | Route | Paid a second | p50, s | p99, s | Recovery, s | Wasted, % | Bytes | Messages | Cores, % |
|---|---|---|---|---|---|---|---|---|---|
| A fifth has cores three times as slow | A | 2,399–2,410 | 0.99–1.22 | 3.19–3.68 | 0 | 0.0 | 111–117 | 206–213 | 56–57 |
| | B | 2,397–2,400 | 0.90–1.05 | 2.94–3.14 | no | 0.6–1.7 | 105–113 | 171–179 | 54–55 |
| | B++ | 2,394–2,406 | 0.87–1.02 | 2.40–2.79 | 0 | 0.2–0.3 | 104–115 | 168–180 | 53–55 |
| A fifth loses power | A | 2,400–2,409 | 0.99–1.00 | 3.05–3.32 | 0 | 0.0 | 95 | 178–191 | 54 |
| | B | 2,402 | 0.88–0.89 | 2.35–2.80 | no | 0.5 | 86–87 | 141–151 | 51–52 |
| | B++ | 2,400–2,414 | 0.85–0.87 | 2.41–2.79 | 0 | 0.1 | 86–87 | 140–150 | 51–52 |
| A fifth ignores hand-overs | A | 2,256–2,275 | 1.08–1.09 | 7.19–7.30 | no | 0.0 | 109–119 | 199–200 | 55–56 |
| | B | 2,370–2,381 | 0.88–0.89 | 4.14–6.33 | no | 0.4–0.5 | 101–110 | 162–164 | 53–54 |
| | B++ | 2,380–2,392 | 0.88–0.89 | 4.27–4.42 | no | 0.1 | 101–110 | 162–164 | 53–54 |
| A fifth claims a backlog, with runs behind a gap | A | 2,303–2,355 | 1.17–1.28 | 4.30–6.84 | no | 20.2–22.6 | 107–131 | 218–244 | 65–73 |
| | B | 2,383–2,394 | 0.96–1.03 | 2.74–3.83 | no | 16.5–19.5 | 106–122 | 182–193 | 64–69 |
| | B++ | 2,385–2,398 | 0.99–1.06 | 3.83–4.45 | 5–no | 14.9–17.9 | 109–118 | 186–192 | 65–69 |
| 10 s of a tenth of the uplink, 5% loss and 200 ms jitter, with eager resends | A | 1,385–1,540 | 3.86–4.40 | 7.40–8.67 | 4–10 | 0.1–0.5 | 96–103 | 203–206 | 56 |
| | B | 1,253–1,290 | 4.43–5.07 | 8.88–9.64 | 34–no | 6.1–7.0 | 99–103 | 168–170 | 56–57 |
| | B++ | 1,257–1,468 | 3.60–4.09 | 8.41–9.38 | 7–10 | 1.4–1.9 | 91–105 | 168–170 | 54–57 |
| 8,000 a second for 10 s | A | 3,473–3,692 | 6.56–6.87 | 16.63–21.12 | 30–34 | 0.8–2.8 | 88–94 | 173–175 | 73–75 |
| | B | 3,684–3,795 | 5.94–6.69 | 17.41–21.74 | 44–no | 1.5–2.2 | 85–90 | 152–156 | 72–74 |
| | B++ | 3,617–3,772 | 6.01–6.48 | 15.75–21.85 | 27–29 | 0.4–0.9 | 85–89 | 154–156 | 72–73 |
| The same with eager resends | A | 2,918–3,503 | 7.64–8.65 | 19.14–24.92 | 40–no | 1.0 | 97–105 | 176–180 | 79–81 |
| | B | 3,323–3,509 | 7.20–8.02 | 20.82–24.74 | 45–no | 3.1–3.8 | 95–102 | 165 | 78–80 |
| | B++ | 3,378–3,596 | 7.20–8.00 | 19.05–26.35 | 35–40 | 0.9–1.0 | 94–99 | 163–166 | 77–79 |

## What each rule gains

- **Spreading first** saves a beat, about 0.1 s, and most hand-overs. But a sender's next payment goes to an owner that lacks the one before, and waits for that to commit. That takes the p99 from 1.46 to 2.04 s.
- **Following others' runs** removes that wait, for a p99 of 1.38 s. It does nothing for copies that are posted at the same moment.
- **Backing off** takes the waste from copies from 52% to between 6 and 11%. Owners waste none, since copies meet in one place.

## Why owners are kept

B loses on the tail, and any client can raise every node's load from 57% to 74% by posting one payment in 20 everywhere. B++ is the better in these tables, apart from copies and bad links. It is not kept for these reasons:

- **Its main cost is not in the tables.** Every node adds each payment to a map and removes it again, under the pool's lock, and the simulator charges nothing for that. We did not time it. With a guessed 6% of a full machine's time for each payment, the gain in waits stays. But cores go to 78% against A's 75% on 40 validators, and the burst's recovery takes 32 to 35 s against A's 30 to 34. The highest rate is bound by cores.
- **It brings back what owners removed:** a guess about what other nodes spread, and a mode with two tuned constants.
- **It is not finished.** With it on, four of the simulator's default tests fail that pass with it off, in a run that was cut off at 140 s: random seed 96 goes 10 s without a payment, a flood with a silent reader, a power cut before a deadline, and an overload in which a payment waits 6.95 s against a limit of 6. We did not find the causes. No adversary aims at the new rules, and it has not run on real machines.

Take it up again if 0.12 s at the median matters, and measure the highest held rate on 150 machines first. [Packets cost far more there](cost-of-a-message.md) than the simulator charges. But a hand-over leaves together with a run, so a fifth fewer messages may be few packets less.

## The quiet route

| Load | Route | p50, s | p99, s | Bytes | Messages |
|---|---|---|---|---|---|
| 50 a second, 40 validators | A | 0.82 | 1.30–1.31 | 651–699 | 79 |
| | C | 0.96–0.98 | 1.48 | 732–752 | 123–126 |
| | C with B++ | 0.80–0.82 | 1.32 | 743–755 | 127–128 |
| 250 a second; one seed | A | 0.97 | 1.48 | 162 | 75 |
| | C | 0.99 | 1.48 | 253 | 197 |
| 600 a second | A | 1.16–1.22 | 1.80–2.19 | 114–137 | 103–109 |
| | C | 0.97–0.98 | 1.47 | 160–167 | 240–246 |
| | C with B++ | 0.83–0.84 | 1.33–1.35 | 159–162 | 237–239 |
| 4,000 a second, 24 validators, limit 40,000; one seed | A | 0.76 | 1.26 | 151 | 117 |
| | C | 0.96 | 1.45 | 84 | 215 |

The quiet route is kept. It sends 36 to 62% fewer messages. It saves 0.15 s at 50 a second, and 0.2 s at 4,000 on the larger machines. At 600 a second with a limit of 4,000 it is slower than owners. It lasts there up to a quarter of the limit, against 4% on a chain of 200,000, so it ends too late for machines that small.

## What failed, and wrong guesses

- We expected a busy sender to be B's weak case, since its chain spans two origins. With an eighth of the traffic its p99 is no worse than with even traffic. Copies were the weak case.
- We expected overload to undo B. It pays a little more during a burst than A does. A node keeps a payment only while it has credit, so the backlog still waits at the owners.
- **No route served a sender with half the traffic.** It got about 580 of its 1,200 a second, with cores under half full. Once it is 2 s behind, younger payments have passed it, so it goes to further owners although its nonce is moving, and they spread copies. Keeping such payments at their owner cut A's waste to 1.5% or less, but left the rate as it was. We did not find what bounds that.
- A fifth that ignores hand-overs gives A a p99 of 7.2 s, which is more than one step of failing over.
- The first rig began its window on a block, so rates were off by a block in 12.
