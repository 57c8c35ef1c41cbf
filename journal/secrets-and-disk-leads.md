# Leads on secrets and disks that led to no change

Models that read the code and the manual left these. Those that were bugs have their own files in `bugs/`. The answers here come from reading, and from the tests that they name.

## Still open

| Lead | Why it stays |
|---|---|
| An archive with an emptied `data/` waits two minutes for batches that `archive/` already has. | It costs only that time. Skipping sooner is safe only to a snapshot that the archive has reached, and peers mostly offer later ones. |

## As it should be

| Lead | Answer |
|---|---|
| An archive whose block log was emptied gives 404 for a final deposit. | It did in three of four runs. In the one that we read, `Kestrel-Covers` began after that block, as it should. Each time the archive had filled its gap within 13 s. |
| `SSL_CERT_FILE` is read once. | Go does so. A renewal under one authority needs no restart, and the manual now gives the steps for a new authority. |
| A key in `keys/` that others can read stops a member's start. | The message names the file. An unused key may yet become the anchor's. |
| `admit --max-stake 0` is refused. | A token for a stake of 1 lets a key leave, and so does `remove`. |
| A node may prune rows that its archive has yet to mend. | The archive asks its own node first, at its next poll. Holding pruning back for damage that nobody can mend would fill the disk. |
| An archive skips before it has taken its own node's final blocks. | That case is reached only when the node lacks the anchor's entries for those blocks, and the archive can take none without them. |

## Mended

A token that went to any listed URL, a grant that could not be lowered, a node that could not be given the anchor's key, the token's hash at a stolen member, an empty `api-keys.toml`, and a launch's addresses with no checksum.
