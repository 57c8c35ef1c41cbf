# A gateway's answer passed for the anchor's

**Found by** a tester, a model, for `register`. The rest came from reading every caller.

**How it showed.** A gateway replaced one answer with `{}`, `null`, `{"message": "ok"}` or its own `not_found`.

| Caller | Said or did |
|---|---|
| `register`, `remove` | "The anchor has been restored since, and has lost registration N" |
| `register`, when the post's own answer was replaced | Reported registration 0 |
| `admit` | Printed an empty token, and exited with 0 |
| `remove` | "Has never had stake"; with `--node`, passed the quorum check on an empty set |
| The Go client, if the gateway kept the node's headers | Gave a balance of 0 |
| A node (by reading) | Took a proof as accepted, and checked its clock against the date of the gateway's error page |
| The TypeScript client (by reading) | Took any 410 for a restore, and stopped holding the anchor to its earlier terms |

**Cause.** Go decodes any object into any struct, and leaves the missing fields zero. Zero is a meaningful answer nearly everywhere.

**Fix.** `ask.Decode` refuses an answer that lacks most of its type's fields, and a node's refusal must carry `Kestrel-Covers`. A restore is reported only when a second question, for the key's next nonce, agrees. A post whose answer was lost is looked up in the log.

**Not chosen.** A header that marks the anchor's answers. A gateway that rewrites a body may keep the headers.

**Limit.** A gateway that changes single digits of an unsigned answer went unnoticed until [a later fix](gateway-changes-digits.md).

**Tests.** `TestRegisterTakesNoGarbledAnswerForARestore`, `TestARegistrationWhoseAnswerIsLostIsPostedOnceAndFound`, `TestTheOperatorsCommandsTakeNoGarbledAnswerForTheAnchors` and `TestAGatewaysBodyIsNoEmptyAccount`, which all failed before the fix.
