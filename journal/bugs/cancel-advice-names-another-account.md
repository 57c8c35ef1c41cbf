# A hot key's advised cancel stopped nothing

**What happened.** A payment with `--account` and `--grant` failed, and the command advised `kestrel wallet cancel ID`, with neither flag. That cancelled the ID in the hot key's own account, printed `CANCELLED`, and left the real order free to pay. `pending` likewise said that no orders were pending. No release had it.

**Cause.** The advice and the record were written when a key had one account.

**Mend.** Each advised command carries the two flags. A note says which key wrote it, so `show` and `cancel` refuse an ID that the key has sent from another account, and `pending` names it. `TestAnAccountsOtherKeys` follows the advice.
