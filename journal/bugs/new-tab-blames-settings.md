# In an outage a new tab blamed its settings, and listed no orders

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** It said "These settings don't work", and would not open.

**Cause.** It could not tell an outage from a wrong URL, and took it for the second.

**Fix.** It names both causes, and opens on a second press, since the orders are in the browser.

**Cost.** None.

**Test.** `TestTheExampleSaysOnlyWhatIsTrue`.
