# A node on its machine's second public address refuses commands with its own `--home`

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** `status` and `register` were told that they need an operator's key.

**Cause.** A local call to a second address comes from the first, so [the new default](operators-calls-open-to-all.md) took it for a stranger's, and the guard on secrets for a call to another machine.

**Fix.** A command sends the home's key if the node listens at a public address, and the guard knows all of the machine's addresses.

**Cost.** None. An `api.listen` that names such an address by a host name still needs `needs_key` to be set.

**Test.** `TestACommandGivesTheHomesKeyToANodeAtAPublicAddress` and `TestASecretGoesInClearOnlyStraightToAPrivateAddress` each fail with their half of the fix taken out. The script `guards/second-address-locks-operator-out` needs a network of its own, and is run only by hand.
