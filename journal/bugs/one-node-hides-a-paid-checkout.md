# One lying node hid a paid checkout

**Found by** a tester, a model, on the real programs.

**How it showed.** A proxy blanked a transfer's `signature`. `wallet await` passed over the final payment, and statements gave its reference as 0.

**Cause.** That field holds a transfer's reference and transaction, and the entry's ID binds it only through a check in another field. Proofs never made that check. Each reader made it later, and took a failure for "this is no transfer".

**Fix.** Both libraries make the check where they accept a proof or a listed row, so the node's answer fails and another node is asked.

**Cost.** One hash for each row.

**Test.** `TestTheSharedVectors` with its TypeScript twin, and "a blanked reference" in `TestRowsShareTheirProofs`.
