# A revoked nonce payment that had failed

## The problem

Nonce 0 fails, a deposit comes, and nonce 1 spends it. After a reset the new fork makes the deposit before any holder is heard. Nonce 0 then pays, and [nonce 1 fails](bugs/failed-payment-takes-later-deposit.md).

No policy can mend that. By the ledger's rule nonce 1 enters only after nonce 0, a payment that is covered pays, and only its payer can sign another. The deposit can't wait for a holder, which may be away for 70 minutes. So a fix must change what makes a batch valid.

## The options

None was built.

| Option | Judgement |
|---|---|
| A payment that had failed may fail again, whatever the balance | It is simple, and would replace all the rules for failed orders. But a hostile old set could then certify any pending payment as failed, and the new fork would drop it for `insufficient_funds` though it is covered. That is a worse wrong answer, and no replay could catch it. |
| A covered payment may fail, if its sender's later payments in the same batch leave too little for it | A replay can check this. But any hostile proposer could then choose which of an overdrawn sender's nonces fails, with no reset. All the nonces between must fit one batch, and wait until every orphan is read. It needs a new version of the protocol. |
| Withhold nonce 0, and let its payer void it | The payee gains nothing unless the payer acts, and the account is stuck for up to an hour. |

Anyone who has nonce 0, such as its payee, can also post it before a holder is heard. None of the three would stop that.
