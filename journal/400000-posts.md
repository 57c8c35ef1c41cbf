# The door at 400,000 posts a second

## The problem

One node took about 100,000 posts a second on any number of cores. `bench/blast/run` gave 96,660 on 8 shared cores.
Each payment took the pool's lock by itself, and under it waited in turn for the cache misses of three maps, a heap and the ledger.
A miss that is waited for costs 230 to 350 ns on this machine, and one that overlaps with others 11 ns.

## What was built

Every step of a post now takes all of its payments, in stretches. A stretch reads the ledger and warms its memory before it takes a lock.
