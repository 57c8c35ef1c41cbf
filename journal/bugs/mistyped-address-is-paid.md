# A mistyped address with no checksum was paid

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** 65 of 960 one-digit slips in a lower-case address were paid to an account that nobody owns.

**Cause.** Letters of one case carry no checksum, and one string in 16 is a valid key.

**Fix.** The page, `wallet pay`, `pay.mjs` and a payroll ask before paying an address that has neither a checksum nor an account. The page and the commands then take the address with its capitals, and a payroll `--as-read`. The libraries take keys and not typed text, so they are unchanged.

**Cost.** A lookup for each such address. A script that pays new payees in lower case must write them with `FormatAddress`, or add `--as-read`.

**Test.** `TestAnAddressWithNoChecksumAndNoAccountIsNotPaidUnasked`, and `TestTheExampleSaysOnlyWhatIsTrue`.
