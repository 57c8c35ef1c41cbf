# Exporting exactly once

## The problem

An export is killed, restarted and run twice by cron. A posting that it drops or repeats is a wrong balance in somebody's books. In PostgreSQL the cursor shares a transaction with the rows. A folder has no transaction.

## Where a folder keeps its cursor

| Option | Why not |
|---|---|
| In the newest file's footer, so one rename commits both | People move finished files to a bucket, and the export would then start again. An idle chain makes no file, so its cursor would fall behind the nodes' pruning. |
| In a state file that is written after the rename | A kill between the two leaves a file beyond the cursor. Writing it again is harmless only if it ends at the same place, and files end by the clock. A reader may have loaded the first version. |
| **In a state file that is written first, and names the draft** | Chosen. A start finishes the rename, and deletes every other draft. |

Two mistakes were caught on paper, and each has its case in the test. With one name for all drafts, a second kill would have published half a file under the last one's name. And the state's time moved before the rename, so a reader could have found a day complete while its last file was still hidden. The time now moves in a second write.

## The columns

Addresses and IDs are 32 bytes and not hex, which would double them before compression. Amounts are unsigned 64 bits, since a supply may reach 2⁶⁴−1, so PostgreSQL needs `numeric`.

## Speed

`bench/export`, on an idle virtual machine, with eight cores for the node and four for the export. A tenth of the postings are opening balances.

| Postings a second | 1.1 million | 11 million |
|---|---|---|
| To Parquet, three runs | 1.06 to 1.15 million | 1.61 to 1.66 million |
| Its core-seconds; its memory | 1.5; 220 to 232 MB | 11.7; 279 to 294 MB |
| To PostgreSQL 15, one run | 234,000 | |
| JSON, through `curl` and a shell loop, one run | 118,000 | 155,000 |

The first build met the targets of 500,000 and 100,000, so nothing was tuned. Downloading, working out postings and encoding run on three goroutines. The first shell loop counted rows with `grep -o`, and did not finish. It now uses `tr`.
