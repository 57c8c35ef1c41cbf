# The example wallet showed an old payment as a new one

**Found by** a tester, a model, in Chromium on a real chain.

**How it showed.** A name that had paid from another browser got a bare PAID, so a monthly rent seemed to have paid again. Named orders ended with no ID. A capture of 320 read as taking 700, and a sponsored payment as a fee of 0. Holds were not shown.

**Cause.** The page took a record's word as its own payment's, and described each posting without its transfers.

**Fix.** An order that is paid before this browser has sent anything is PAID EARLIER. An order's ID is that of the signing whose receipt is final. A posting is described with its transfers. A record names no transaction, so for another browser's payment the page can give only the latest equal one, and says so.

**Cost.** The page also reads the account's holds with each balance.

**Tests.** `TestTheExample` and `TestTheExampleSaysWhatHappened`.
