# One client could hold up all new accounts (partly a limit of the design)

**Found by** a model, from the manual's own words.

**How it showed.** A client uses up the burst, and then pays a new account from each of 20,000 that it has opened. Another's payment to a new account is still waiting a minute later, with the reason `new_account`. Payments to existing accounts go on.

**Cause.** The chain opens 100 accounts a second, by age, with senders taking turns. Each of the client's accounts is a sender.

**Fix.** Every other turn goes to the largest product of wait and balance. Keys are free and money is not, so a client gets no more of those turns by splitting it. Only the least balance during the wait counts, or one sum could be moved into each account in turn. A payer behind 20,000 accounts that hold a hundred times its money now waits under 3 s, where it waited 200.

**A wrong guess.** We first argued that any rule by balance shuts out the poor, as an earlier one had. With half of the turns left to age, it does not.

**Cost.** While accounts are scarce, the poorest payers wait up to twice as long, and richer ones overtake them.

**What no rule can reach.** A client that funds each of 20,000 accounts as well as the honest payer is, to every node, 20,000 payers who came first. A price would tell them apart, but payments carry no bid. Without the ration one client [added 100 GB a day](../who-gets-room.md#new-accounts) to every node's memory.

**The order across owners** is a separate matter. `overload-new-accounts` wants no payment overtaken by one over 5 s younger. On four cores it gave 6.6 s at worst and 3.3 s at the p99, and all 114,283 payments paid. Each owner keeps its own line, and lines differ by chance. With the fix it gave 5.3 s. Handing a waiting payment to all its owners at once gave 5.2 and 6.4 s, and was left out. That guess at the cause was wrong: see [new accounts at the ration](../new-accounts-at-the-ration.md).

**Tests.** Those in `openers_test.go`, and `TestOpenManyAccountsHoldUpOthersNewAccounts`.
