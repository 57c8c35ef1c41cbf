# With a slow clock, the statement of an ended span left out a deposit

**Found by** a tester, a model, on real processes behind proxies that moved `Date` 20 s ahead.

**How it showed.** `--to` had passed by the nodes' clocks but not by the reader's, so the statement did not wait for a deposit to be anchored.

**Cause.** `Statement` judged the time after asking one node, and the client corrects its clock only on the word of two.

**Fix.** It first asks every node for its status.

**Cost.** One call to each node, and a short wait if one is silent. An error of up to 5 s is still not corrected, nor is any if too few nodes answer.

**Test.** `TestAStatementsSpanEndsByTheNodesClocks`, seen to fail first.
