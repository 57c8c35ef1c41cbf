# One client can hold up all new accounts (open)

**Found by** a model, from the manual's own words.

**How it shows.** A client uses up the burst, and then pays a new account from each of 20,000 that it has opened. Another's payment to a new account is still waiting a minute later, with the reason `new_account`. Payments to existing accounts go on.

**Cause.** The chain opens 100 accounts a second, by age, with senders taking turns. Each of the client's accounts is a sender.

**Why there is no fix in the pool.** Any rule can go only by keys, balances, ages and fees. Keys are free, and a rule by balance or age shuts out the newcomers that it should serve, while the client's money moves between its accounts. A price would work, but payments carry no bid, and the fee is a rule of the chain that can't change. Without the ration one client [added 100 GB a day](../who-gets-room.md#new-accounts) to every node's memory.

**The order across owners** is a separate matter. `overload-new-accounts` wants no payment overtaken by one over 5 s younger. On four cores it gave 6.6 s at worst and 3.3 s at the p99, and all 114,283 payments paid. Each owner keeps its own line, and lines differ by chance. That misses a target for waits, and breaks no promise. The scenario keeps its limit.

**Test.** `TestOpenManyAccountsHoldUpOthersNewAccounts`.
