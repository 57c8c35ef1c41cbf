# Wallets signed for any fee

**Found by** a tester, a model, on the real programs.

**How it showed.** `--max-fee` promised the fees in force by default, and proposals said "whatever the chain charges". One that was made for later could pay a fee that its approvers had never seen. `checkout` showed 101 and cost 255, and a slip in a hold's year locked money for 45 years.

**Cause.** The default limit was 2⁶⁴ − 1, since a wallet did not know the rules. No command asked about the other two.

**Fix.** The proof of an account has the hash of the rules, so a wallet fetches them only after a change, and signs for what its steps could cost under them. If a later proof shows that the fees have risen, it signs anew. Our first fix waited for a node's refusal, and a tester showed that a node which holds the signing never gives one. A proposal allows for the rises that are announced. `checkout` shows its fee, and a hold of over 90 days asks.

**Cost.** One more call for each client after a change of rules, and so for each command on such a chain. A rise that is enacted later ends the proposals that are out.

**Tests.** `TestAWalletSignsAnewWhenTheFeesRiseAndAProposalDoesNotPayThem`, `TestAProposalAllowsForAnAnnouncedFee`, `TestAWalletSignsForTheFeesInForce` and `TestAnAccountsOtherKeys`.
