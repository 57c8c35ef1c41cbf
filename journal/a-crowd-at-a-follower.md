# A crowd at a follower

## The problem

Every node had a validator's limits: half of its cores for each kind of call, and 3,000 posts a second for each core. A follower has no votes to protect, yet took 6,149 posts a second on two cores and left half of them idle. Nobody could set those limits. The targets were 18,000 single posts a second on two cores, and 50,000 clients that wait for `final` on eight, with none refused.

All runs are of `bench/crowd`, on a virtual machine of 32 cores with nothing else on it. Its speed varied by a tenth from run to run.

## Single posts, on two cores

| Build | A second | µs of CPU each |
|---|---|---|
| A validator's limits | 6,149 in all three runs | 149 to 170 |
| All cores and no rates | 16,037, 17,267, 18,953; later 18,483, 17,862, 17,144 | 103 to 122 |
| Smaller stacks, and a cheaper `Kestrel-Covers` | 20,598, 17,011, and 13,427 while the host held the cores back | 94, 114, 135 |

Lifting the limits is the whole gain that these runs can show. The second step is within their noise. **The target is met in some runs and missed in others.** In a profile on a busy machine, `net/http` and the kernel had about a third, signatures 12%, and nothing else of ours over 6%. [The door](the-door.md) says why we have no HTTP server of our own.

## Clients that wait, on eight cores

Each client posts, waits for `final`, and posts again. All begin at once.

| Clients | Build | Refusals | A second | p99, s | MB |
|---|---|---|---|---|---|
| 50,000 over HTTP/2 | All cores and no rates | 70,198 to 104,825 | 12,616 to 15,557 | 10.8 to 12.0 | 2,336 to 2,810 |
| | Smaller stacks, and a longer queue | 0 | 15,896 to 18,003 | 4.0 to 5.4 | 1,966 to 2,400 |
| 12,000, a connection each | All cores and no rates | 0 | 24,828 to 26,923 | 0.64 to 0.71 | 1,822 to 1,831 |
| | Smaller stacks, in two runs | 0 | 25,046, 27,310 | 0.69, 0.76 | 1,268 |

- **Calls over HTTP/2 counted against the open files,** though they need none. The machine allowed 20,000, so a node took under 16,000 calls. They now have the places that only the files deny to connections. No run had 50,000 connections.
- **The refusals were the queue's 2 s.** 50,000 posts at once take about 3 s, so the last were refused, came again, and added a quarter to the work. A call that will wait a minute for its receipt holds no more while it queues, so at a follower it may queue for up to 15 s. A validator keeps 2 s, since there a refusal sends the client elsewhere.
- **Each waiting call had 25 KB of stack on average.** Asking the ledger about one order put 16 KB of scratch arrays there, which are sized for 64. They now come from a pool. By itself that saves 30% of the memory among 12,000, where the queue plays no part, and no time that these runs can show.

The wrong guess was that the room, which looks at every waiting call after each block, would be the limit. It has 4% of the profile. The collector has 31%, half of that for scanning stacks, and growing stacks has 11%. A call over HTTP/2 costs about 430 µs against 300, since each starts on a new goroutine. So 50,000 clients that never rest wait 2.7 s at the median: the node takes them all, but is then the bottleneck.

## The role

A setting alone would leave every follower slow by default, and a lifted one that later won a seat would risk its votes. So the limits follow the role at each call. A sentry passes a validator's votes on, and a reserve or a standby may have to vote at any moment, so those keep a validator's.
