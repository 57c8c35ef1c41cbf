# Memory at the peaks

## The problem

A steady node held 200 million accounts in 14.1 GiB of its 16. Reading the code showed five ways past the limit. The sizes are arithmetic.

| Peak | What took the memory | At 200 million |
|---|---|---|
| A long jump | Differences from the old state, in hash tables that reach 18 bytes for every account once a quarter have changed | 3.6 GB |
| A jump past many new accounts | Their addresses, in four copies | 6.4 GB for 50 million |
| A joiner with a loan installs its snapshot | A second index, and the hashes of all addresses again | 2.0 GB |
| It reads the accounts file instead, or begins a download while it reads that | A second ledger | 12.4 GB |
| A full pool | The payments, and then the collector's usual room on top | Up to 1.9 GB, and 0.7 or more |

## A long jump

| Option | Why it lost or won |
|---|---|
| Keep the pieces only on disk, and read them over the old balances | It takes no memory, but every reader would wait while 9.6 GB is read, the node's loop too. A failed read would leave half of each state. It also needs the partial file, which a node with little disk does not have. |
| Keep edits, and apply them in place | Readers would wait about a second. It helps neither a wide loan nor a copy that is being saved. |
| **Pack a page's differences when many come at once** | They are varints under a bitmap, and can still be read, so no caller changes. Copies share them. |

The losers were weighed on paper only. A packed difference takes 4 or 5 bytes if the balance moved by less than a hundred million. The supply fits in 64 bits, so at 200 million the mean stays under about 9 bytes whatever moved.

New addresses now pass from the download to the ledger in whole pages, with no copy.

## A joiner with a loan

The anchored state's addresses are the loan's, less the newest. Taking those out of the index would break the loan's readers, and copying each table as it changes would soon copy them all. So both use the same slots. A slot was always only a guess that is checked against the address, and each of the two now passes over those that lead beyond its own addresses. Only one state may inherit an index, since two could overfill it.

The accounts file is read through the same loader. A download keeps no piece while that file is being read.

## A full pool

The collector's room used to come on top of whatever was live. A node now also gives the collector a limit just under the memory of its machine or container. No run came near that limit, so its effect was not measured.

## What was measured

These are the peaks of resident memory of real processes, in single runs on four cores of a busy machine.

| Case | Accounts | Before | After |
|---|---|---|---|
| A follower restarts 12 million payments behind, half of them orders, and jumps. It had peaked at 1.6 GiB before it stopped. | 20 million | 2.31 GiB | 1.86 GiB |
| A joiner borrows a state that is 2.7 million payments ahead, installs the snapshot under it and verifies the orphans | 200 million | Not run | 14.6 GiB |
| Its lender, which was first offered 150,000 payments a second against batches of 60,000, with proofs held, and refused many as overloaded | 200 million | Not run | 14.6 GiB |

## What is left

- A long jump was not run at 200 million, since the two nodes' snapshots take 38 GB of disk. By arithmetic it adds 1 GB if every account has changed, and 1.8 GB at worst.
- The largest pool needs a node whose own clients pay 400,000 a second, which four cores could not give. By arithmetic such a node has about 16.2 GB live, of the 17.2 in 16 GiB. The table of orders was far from full in the run at 200 million, and takes 0.5 GB when it is.
- Growth of the index was not measured on a real process. It replaces one table of 64 at a time, which is under 50 MB at 200 million.
- A new node that has kept a piece of a download, and then reads the accounts file, still holds two ledgers until the download ends. We guessed that this takes a stalled download. But a real follower of 12 million accounts began both within about a second of each of its two starts, and why it read the file was not found. If the reading comes first, the join is now longer by that time. A node with no accounts file meets neither case.
- In the run at 200 million, the lender once dropped its link after 5 s of the joiner's silence, and it came back at once. The machine was overloaded, but that was also about when the joiner first touched its index of 1.6 GB. The cause was not found.
