# One client can fill every node's memory with new accounts

**Found by** a model that read the manual.

**How it showed.** It was worked out from the default rules, which open 86 million accounts a day for no extra fee. That is 6 GB at every node, and nodes of one size would all die together, and again at each start.

**Cause.** The ration bounds the rate, and nothing bounded the sum.

**Fix.** A node's ration is nothing while its ledger leaves it too little memory. Payments between existing accounts go on.

**The options that lost.** An opening fee by default would change the ledger's roots on existing chains, and only sets a price. A cap in the ledger's rules would bind hostile proposers too, but needs a new protocol, and no default suits every machine. Neither was built.

**Cost.** A client who pays that many fees can still use up the room, and others' new accounts then wait for more memory. A validator with less memory than the rest holds up the new accounts of the senders that it owns. Deposits, the fallback and a hostile proposer are outside any ration.

**Test.** `TestNoAccountOpensWhileTheLedgerFillsTheMemory`, `TestNewAccountsStopAfterTheWarningAndBeforeTheMemoryEnds`. No real node's memory was filled.
