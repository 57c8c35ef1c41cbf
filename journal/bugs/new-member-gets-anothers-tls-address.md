# `group init` gives a new member another member's TLS address

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With TLS at a public address and the plain one private, the new member could not bind it, and exited.

**Cause.** [The fix that keeps TLS](restore-drops-tls.md) moved the host only if it was the plain one. `babb51e` did not have this bug.

**Fix.** On another host, such a member serves TLS at its plain address's host, and `group init` says so. Listening at all addresses was tried first, and failed where members share a machine.

**Cost.** None.

**Test.** `TestANewMemberServesTLSAtAnAddressOfItsOwn`.
