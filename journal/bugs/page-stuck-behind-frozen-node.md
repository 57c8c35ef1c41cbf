# With one node frozen, a new book's page neither paid nor held

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** Each Send ended after 10 s with "gave up waiting for the wallet's store", and "Pay anyway" was never offered.

**Cause.** Our own fix made [a new book hear every node](payment-waits-at-a-silent-node.md). It waited for the silent one, paused, and waited again, which took just over the page's 10 s. A list that was cut short passed for whole, so the next step took the blame.

**Fix.** In both clients, only a node that fails at once gets a second chance, so the hold comes after about 3.5 s. A list that is cut short names its nodes. The page gives a new order 30 s, which also covers the 12 s wait for a silent archive.

**Cost.** In an outage the page names the cause of a new order's wait after 30 s, not 10.

**Test.** `TestANewBookHearsEveryNode` and `TestTheExampleSaysOnlyWhatIsTrue`.
