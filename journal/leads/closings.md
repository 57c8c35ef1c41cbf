# Leads: closings

A tester, a model, had no time for these. None is a shown bug, and some may have been mended since.

## Seen, with no script

- **Half the stake that was lost 2.6 s after a restart of the group was not rescued in 45 s,** since an inherited notice stops the epochs (`MayFork`). By the code the time to a closing stands still too. Seen once; it is close to H3 and to a lead in findings/quick.
- **A new follower of a closed chain found no upstream in 18 s,** though another follower was up with the last ledger. The validator was down. Seen once.
- **A closed chain takes `rules propose`,** exits 0, and says how to approve it.

## Only read

- After a closing is logged again, a repeat of a deposit that it pays back gets `chain_closed`, since the table of deposits never learns the closing's movements.
- `--alone` makes an inherited commit final whether or not a surviving disk has its batch. A chain that then closes could have no ledger to prove from.

## Not tried

Liars and censors, forced withdrawals under real load or with signers and standbys, a closing behind a summary or a gap, TypeScript's ways out, damaged disks under `escrow proofs`, and any timing.
