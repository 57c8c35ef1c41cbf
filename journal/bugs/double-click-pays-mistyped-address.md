# A double click answered the page's question about an address

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** The first click raised the question about an address with no checksum, and the second paid it.

**Cause.** Our own [fix](mistyped-address-is-paid.md) took a second press for a yes.

**Fix.** The page wants the address with its capitals, as the command does.

**Cost.** One paste.

**Test.** `TestTheExampleSaysOnlyWhatIsTrue`.
