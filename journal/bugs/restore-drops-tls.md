# Members that are made again from their backups serve no TLS

**Found by** a model that tested the real programs.

**How it showed.** Two of three were restored with `group init`. All checks passed, and the next single failure stopped finality.

**Cause.** A new home left `[tls]` out, since a certificate is one machine's.

**Fix.** A new home keeps the table, with its address moved as the plain one is. A member's own backup also gives it the PEM files that lay within the home.

**Cost.** A new member does not start until its machine has a certificate at that path.

**Test.** `TestALaunchWithACertificateServesTLSAtEveryMember`.
