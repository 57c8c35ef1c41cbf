# The example wallet cut a long name, and paid it twice

**Found by** a tester, a model, in Chromium.

**How it showed.** An order with a name of 61 characters was paid from the command, and then again from the page. Two names that differed only after character 50 were one, so the second said PAID and never paid.

**Cause.** The field had `maxlength="50"`, and a browser cuts pasted text in silence. The page's tests set each field's value from a script, which that limit does not touch.

**Fix.** No field has a limit. A name past the library's 200 bytes is refused, by the field's label.

**Test.** `TestTheExampleKeepsToItsNames`, which types the name.

## Other false words, from the same review

| The page said | Cause | Now |
|---|---|---|
| The example: a new amount was CANCELLED, with a fee | Another browser had cancelled the name, and a void has no terms. | NOT SENT, since the name was used before |
| The example: no node answers | A named order needs a final account. | It waits for its first funds, for as long as that takes. |
| The example: no account, after the wallet was paid | A row kept its last error. | News of the account clears that. |
| The live page: a cancel was DROPPED | A void that pays no fee has a failed receipt, and still works. | FINAL, with no fee |
| The live page: no change is to come | A change of the epoch begins two epochs before it takes hold. | `/v1/rules` lists what is `taking_hold`. `kestrel status`, `kestrel rules` and the check for drastic changes had the same gap. |
| The live page: all is well, beside a deadline | The node's warning waits to be sure. | The page tells of any deadline at once. |
| The live page opened another row than was clicked | Rows kept still only for the keyboard. | They keep still under the pointer, and their statuses move on. |
