# Go and TypeScript gave one ID two keys

**Found by.** A tester, which was a model. It gave 687,000 made-up IDs to both libraries, and 42 came out differently.

**How it showed.** Each library would pay such an ID once, so the debt would be paid twice. No ID in an everyday script was among them.

**Cause.** Go had Unicode 15 and Node had 17, so only Node moved or joined the newer marks. Go's NFC also puts a joiner into a run of over 30 marks.

**Fix.** Both refuse an ID in which a character that their own Unicode lacks stands beside a mark or another such character. Unicode never changes how the characters that it already has are normalized, so two wallets that both take an ID spell it alike. Go also refuses the joiner.

**Test.** A vector in `client/testdata/wallet.json`, which both libraries run, and `TestABadOrderIsRefusedBeforeAnyCall`. They failed first.
