# `wallet history --to 9999-12-31` was refused

**Found by** a model, as a lead.

**Cause.** That day ends in the year 10000, which the client wrote into `until`, and which RFC 3339 can't hold. The node answered 400.

**Fix.** The Go client sends no time past the end of 9999.

**Test.** `TestAStatementAddsUp`.
