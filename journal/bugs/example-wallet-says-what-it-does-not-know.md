# The example wallet said what it did not know

**Found by** a model that used the page in Chromium.

**How it showed.** With the nodes down, an account that had paid showed "Final payments: None yet." A cancelled order's row said that its payment was in a block. A cancel from a wallet with no account never ended, and cost a fee once there was one. The refusal of a name that was used again vanished at a reload.

**Cause.** A style filled every empty list. The row joined the payment's ID with the void's time. The library signed a void without looking for the account. The refusal lived only in the tab.

**Fix.** The list says "None yet" only once it has been read whole. The row names the void. A cancel of an unsent order refuses a key with no account, as a payment does. The refusal is saved in the browser.

**Cost.** None.

**Test.** `TestTheExample`, in Chromium.
