# A thousand accounts behind gaps kept out others' payments (already mended)

**Found by** the model that wrote [who gets room](../who-gets-room.md#what-remains).

**What we ran.** A thousand funded accounts posted chains behind gaps until a node refused more, and it then refused another wallet's far nonce too. Six blocks later it took that wallet's 10,000 in reverse order. [Setting aside](overload-any-order.md) had ended the lasting form.

**What remains is overload.** To keep it up, a client must post a queue's worth anew every few seconds. The node then answers 429 with the nonce to send first, and takes those that are near.

**A client that never catches up** was listed beside this. If it makes new payments faster than it resends refused ones, its own gaps grow. A node has finite room and can't supply what it never took, so no node can mend that.

**Test.** `TestChainsBehindGapsSoonKeepOutNoOtherThatIsOutOfOrder`.
