# Overtaking

**The problem.** A change of the ledger's rules waited for the date of every earlier one, up to 30 days. So one distant mistake held back its own repair, and a new `fee_account` after a theft.

A batch makes a change with its number, its date and all the rules. The ledger takes only rising numbers, and wallets rely on that.

| Option | Verdict |
|---|---|
| Give a wholly overruled change its repair's date | It does nothing for an urgent change of another rule. |
| Let a quorum withdraw an enacted change | A new kind of proposal, and the distant change must then be approved again, with a new notice period. |
| Sort the changes by date, and swap their numbers | A restore can lose the entry that began a change. With a clock that has gone back, a change that a batch had made could then vanish from the list that batches are checked against. |
| Give each overtaken change a second number | Chosen, and the only one built. The list only grows, and the ledger, its proofs and both wallets stay as they are. |

It is decided at the enactment, by the log alone, and needs protocol 7. A change still waits if overtaking would pass through rules that the ledger refuses, such as a fee with no account.

Nodes leave the changes that can never apply out of what they tell wallets. They do so only from protocol 7 on, since a wallet wants two nodes to give the same list, and the last release lists them all.
