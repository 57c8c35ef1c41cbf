# Who checks what another has written

Testers made a customer fake a merchant's pull, a proposer pay one invoice twice, and a damaged link pay unseen. Each time a rule held only because an honest wallet kept it, and the party who relied on the bytes had not written them. The rule now is that the reader checks all that its own wallet would have ensured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who refuses a dated proposal whose `since` is late? | `Approve`, for a payer's key, unless `CheckProposal` has a proof | `ReadProposal` would stop sponsors, who don't care. The command alone would leave the libraries' approvers open. |
| Where does a link's checksum go? | In the case of the chain's ID, which comes last | Earlier wallets refuse a field that they don't know, so a new one would have broken every new link. |
| What stops a merchant's split order? | Voters, for fresh batches | The ledger can't tell an old batch from a new one. A flag in the grant would need every wallet to know the chain's protocol. |
| What stops a forced withdrawal beside another? | Flags that the anchor sets from protocol 9 on | The wallet sees only what is final, and a censor keeps the other from that. |
| Whose order does `show --account` mean? | The account's own only for a key that can sign those | We first guessed from the grants that stood. The customer controls those, and a tester ended one. |
| When does a wallet sign for higher fees? | When a proof shows them | We first waited for a node's refusal. A node that holds the signing only says that it waits, so a rise hung eight payers of eight. |

Only the last two alternatives were built. The others were set aside by reasoning.
