# A program could send money to a mistyped address

**Found by** the author of the fix for the commands, a model, by reading.

**How it showed.** `keys.ParseAddress` and `POST /v1/deposits` took an address in lower case, where one slip in 16 still gives an address.

**Cause.** Neither can look an account up, so both took it as read.

**Fix.** Both demand the checksum. `keys.ParseAddressAsRead` and `?as_read=true` are for text that nobody has typed. The refusal is `bad_request`, since `bad_deposit` would promise that no copy is ever credited.

**Cost.** The last release's `kestrel deposit` and Go client send no checksum, so they must be upgraded before the anchor.

**Test.** `TestMistypedAddressesAreRefused`, `TestADepositNeedsItsChecksum`.
