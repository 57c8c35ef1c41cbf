# A second click on Send cancelled the order

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** Half a second after the first click, Cancel had taken Send's place.

**Cause.** Rows are redrawn under the pointer. "Pay anyway" could take the place of "That was this order" in the same way.

**Fix.** All the list's buttons rest for a second after a click. A fixed place for Cancel would not have helped when rows change height.

**Cost.** That second.

**Test.** `TestTheExampleSaysOnlyWhatIsTrue`.
