# Two proposals with the same words were two orders

**Found by** a tester, a model, on the real programs.

**How it showed.** A proposer moved a copy into the controller's space. The board read the same words twice, and the invoice paid twice. A moved cancel stopped nothing.

**Cause.** The space is a part of an order's key, and the words left two spaces out. They also left out a payroll's date, the cutover, the keyholders, the sponsor's grant, an import's key and most of the chain's ID.

**Fix.** Readers refuse a space that no wallet would choose for the step, and the words have every other field.

**Cost.** The words are longer. A grant that `Wallet.Do` makes in the account's own space can't travel as a proposal.

**Tests.** `TestEachSignedFieldOfAProposalIsInItsWordsOrRefused` changes every signed byte, and `TestProposalsReadAndSignAsInGo` holds TypeScript to the same words.
