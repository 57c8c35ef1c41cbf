# A revoked API key comes back with a restored home

**Found by** a model that read the manual.

**How it showed.** A server that had run with a key revoked took it again, once its home was made from an older backup or secret.

**Cause.** A revocation was only the absence of a row from one file.

**Fix.** A removal leaves a mark in the file. The server copies each mark to the witness's folder, which no restore touches, and to the home. A mark has the form of a key whose secret nobody has, since the last release refuses a file with a new setting and would then keep the revoked key.

**The options that lost.** Marking every key that leaves the file would revoke for good the newer keys that an old backup lacks. Marks in the anchor's log would outlast the machine, but anyone may run a follower, and so could fill that log. Neither was built.

**Cost.** One row and two empty files for each revoked key. Keys that were removed before the upgrade, or by editing the file, have no mark.

**Test.** `TestARevokedAPIKeyStaysRevokedThroughARestoreAndALaterReboot`.

**Later.** That left a restore on a new machine, or after a reboot. [The anchor now logs revocations](../revoked-api-keys.md), within a bound. `TestAnOldBackupOnANewMachineNeverBringsARevokedAPIKeyBack` fails without that.
