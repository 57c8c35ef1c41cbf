# A rolling restart halted a chain whose validators had standbys

**Found by** a tester, a model.

**How it showed.** Each of four first nodes was restarted in turn. Every standby took over, and after the last no node had a peer, though all processes were up.

**Cause.** Nodes dialled a key only at its registered address, where the first node now answered under its own key.

**Fix.** A node with a signer gives its address in each poll. The anchor's leader lists those that differ from the registered ones, and sends the list to any poll that names another. The mesh takes turns between a peer's two addresses. A hidden validator is never listed.

The address is not signed, so that this works before any protocol is switched on: a rolling upgrade is itself such a restart. It rides only on a signed poll that is no older than the last, and a handshake proves the key.

**Cost.** Whoever can read a validator's polls can give a false address until its next one. A dead address can delay a link by one dial, of 2 s.

**Test.** `scenarios/signer-standbys-all.toml`, which fails on the build before; `TestTheAnchorPassesOnWhereAValidatorsActiveNodeIs`, `TestAHiddenValidatorsStandbyIsNotGivenAway` and `TestAPeerIsFoundAtEitherOfItsAddresses`.
