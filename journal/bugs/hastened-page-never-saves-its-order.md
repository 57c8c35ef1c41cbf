# A browser test failed now and then on a busy machine

**Found by** a model, in a full run.

**How it showed.** `TestTheExampleSaysOnlyWhatIsTrue` never saw "5 Not sent".

**Cause.** The test cut the page's 10 s to 1 s. If the browser took longer to save the order, the page rightly said that it had given up waiting for its store, and listed nothing. Blocking the page for 1.1 s at that point showed it at once. `TestTheExample` had the same shortcut.

**Fix.** The shortened call now ends only once the order is listed. The assertions are unchanged, and so is the product.
