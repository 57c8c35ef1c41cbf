# Calls that wait until their deadline

**Found by** a reviewer, a model, from reading. Each costs time, and any quicker answer could be false.

| Wait | Why it stays | Test |
|---|---|---|
| The lookup of an unknown ID, while one node is down | That node may be the only one that has it. | `TestNodesThatLackAPaymentDoNotSpeakForOneThatIsSilent` |
| `committed`, while the anchor is down | Only the anchor can say that the certificate's fork still counts. | None: by reading |
| Any order, behind a stopped payroll | Its nonce would make the rows pay. This is refused within seconds, and names the three ways on. | `TestWhatWasStoppedDoesNotPay` |
