# Ends that can be seen coming

A tester, a model, stopped the anchor in three ways that strike every member together, so that the group is no guard. Each showed 3 times of 3, with `group status --check` passing beforehand. Members now inspect their own machines once a second, and their hellos carry the codes of what they find. The check, the metrics and the alerts all go by those codes.

## Certificates

TLS checks dates only in a handshake. So certificates ended unnoticed, and the next rolling restart stopped finality.

A warning in the last tenth of a certificate's life tells the operator, but does not end the halt. For that we weighed three rules.

| Rule | Why, or why not |
|---|---|
| A member with an ended certificate fails `/readyz` | A balancer would then drop every member at once. |
| A node accepts any ended certificate of the anchor, since all that matters is signed | Its URL may hold an API key, and old keys of certificates leak. |
| **A running node accepts the one certificate that it last verified for that host** | Chosen. It trusts just what its open connection did. |

A node that restarts after the end still waits for a renewal. Saving the certificate in its home would end that too, but then nothing would ever make an operator renew.

The warning waits a minute after a server's start, unless the certificate has ended. A machine that has been off may renew as it boots, and a check that gates a rolling restart should not fail for that.

## Disks

The log grows by about 400 bytes a block, and is never pruned. A share of the disk alone would warn for ever on a large shared one, and a number of bytes alone on a small one. So a member warns below both a tenth and 3 GiB, which is over a week at ten blocks a second. A second alert goes by the trend.

## Files that root leaves

`sudo kestrel group new-key` made a folder that the member could not read, and its next start failed. `group reform`, and a member that is run by hand under `sudo`, did the same.

Giving each new file to its folder's owner would cover every command, but would also give a backup's keys to whoever owns the folder that it is put in. So these commands become the home's user before they touch it. A key that is copied in by hand can still be root's, so a member that does not need it yet starts, and warns.
