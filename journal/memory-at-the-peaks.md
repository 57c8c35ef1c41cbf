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
