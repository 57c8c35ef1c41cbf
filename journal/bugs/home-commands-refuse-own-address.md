# `status --home` fails on a node whose API listens at its public address

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** It refused to send the home's key in clear, though the call never left the machine.

**Cause.** [The guard on secrets](launch-exposes-operator-token.md) knew only loopback as this machine. `babb51e` did not have this bug.

**Fix.** For a home's own address, a connection to the address that it comes from counts as private. We first allowed that for every URL, but a public `http://` URL then worked on a member's own machine, and hid the mistake.

**Cost.** None.

**Test.** `TestASecretGoesInClearOnlyStraightToAPrivateAddress`.
