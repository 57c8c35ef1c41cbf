# A second tab said that nothing would be sent, and the order paid

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** With all nodes down, one tab was trying to pay. The other said "nothing will be unless you ask".

**Cause.** Each tab knew only its own calls.

**Fix.** A call holds a Web Lock for its order, which every tab can see and which ends with the tab.

**Cost.** The page needs a secure origin, as loopback and HTTPS are.

**Test.** `TestTheExampleSaysOnlyWhatIsTrue`.
