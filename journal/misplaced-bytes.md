# Good bytes in the wrong place

A checksum showed that bytes were as written, and not always that they were written *here*. With one `archive/places-N` copied over another, an archive answered 404 for payments that it held. With the halves of the anchor's `departed` swapped, the anchor took an old registration again. A careless restore from a backup does such things, and so does a disk that misdirects a write.

The rule now is that a checksum starts from a *label*, which stands for the owner and the file's name, plus the place within the file. It costs no byte and no time, since it only replaces the checksum's first value.

## Every format

| Format | Its checksum covered | What passed | Now |
|---|---|---|---|
| Log files | The file's number and the record's place | A file of another log or chain with that number | The header holds the label, and each record's checksum starts from it. |
| A batch log's index | The file's number | Another chain's | Labelled. An old one is worked out again. |
| Archive tables and index | The row's number | Any other file with rows of that size | Labelled. The owner is random, since two archives of one chain have other rows under the same names. |
| The anchor's `index` and `departed` | Nothing but the row | Any row, anywhere | They use the archive's row files, which deleted a second copy of that code. |
| Receipt index | The chain and run, in the head only | Any page of the right length; another node's run | A page starts from its head's checksum and its number, and a head names the one before. |
| Incidents | Nothing but the text | Another chain's | Labelled. |
| A wallet's records | Nothing but the line | Lines swapped, dropped from the middle, or from another file | A line covers the heading, which names the file, and its offset. |
| Snapshot, signing record, the anchor's `start` | The chain, and a hash, key or signature | Nothing that we found | Unchanged. |

Two cases still pass, and neither gives a wrong answer. A log file of another node of the same chain holds true records, so it is like an older copy. That node's batch index makes this one stop at its first read of such a batch, which the scrub soon makes.

## Old files

Labelling old bytes as they lie would bless any that are already misplaced. So each format has its own way.

| Files | Option | Why not, or why |
|---|---|---|
| Logs | Rewrite them at the first start | It reads and writes gigabytes, for files that are soon pruned. |
| | Read version 1 as it is, and begin a new file | Chosen. The anchor's are never pruned, so its hourly check also follows the hashes from entry to entry. |
| Receipt index | Rebuild it | This was the first plan. But only the index remembers orphans that are settled, so their receipts would be lost. |
| | Read version 1 until it is pruned | Chosen. |
| Archive | Leave old rows unlabelled | An archive is kept for good, so the fault would be too. |
| | Take it into a new archive, as from a source | It is the least code, but needs twice the disk. |
| | Rewrite checksums in place | A power cut can tear a row. |
| | Check every hash, replace the tables a file at a time, and work the index out again | Chosen. It needs room for one file, and changes nothing if a check fails. It reads the archive three times, and the node is down meanwhile. |

## An old file of the anchor's log

A start reads only from the newest summary, so nothing noticed a lost file until a reader asked for it.

| Option | Why not, or why |
|---|---|
| Refuse to start | The anchor needs no old file to sign. Finality would stop, and the only way on would be to throw the rest of the log away too. |
| Read it all before serving | A start would grow with age again. |
| Check it beside the service, at the start and hourly, and raise an alarm | Chosen. |

Reading that code showed a worse fault. When a start from the summary failed, the anchor deleted `start` and then read the whole log. With an old file missing, that failed too, and the one file that led past the gap was gone. It now checks the old files first.

## An answer that raced the chain

The ledger turns final on its own lane, and the history hears of it a moment later. A rival that was posted in between was refused by the ledger's nonce, and the history could not yet call it dropped. So the refusal stood, with its words about history that the node lacks. Answering `dropped` would have named an outcome with no proof yet, and "busy" is an error for no fault. The payment is now `pending`, as it would have been a moment sooner, and is dropped with the announcement.
