# Launching a real chain

**Problem.** Only test chains could start. `init` needed a genesis file, which needed the keys, and a key made any other way had no signing record and so never voted.

| Choice | Instead of | Why |
|---|---|---|
| `apply` makes the whole home but for the genesis file | A bare key file, and a home made from it later | A fresh signing record may only be made with a fresh key. A command that made one for an existing key would be a way round the guard on lost disks. |
| The anchor applies too | The coordinator pastes its key | Its URL is then signed, and validators get it from the bundle without typing it. |
| Accounts are sorted by address | The rows' order | The ledger's root depends on the order, so two exports of one sheet would be two chains. |
| A repeated address is an error | Adding the rows up | It is more often a paste than a second grant, and can't be undone. |
| `join` requires the chain ID | Printing it | A coordinator could hand out two bundles. Each would verify. |
| `name_form = 'NFC'` in the genesis file | Normalizing every name when it is read | A released chain whose name is in another form has those bytes in its ID. Normalizing only when assembling was not enough, since an editor can save the file again. |

A hidden validator needed almost no code: it dials only its extra peers and registers no address, and [envelopes](rounds-without-gossip.md#missing-links) do the rest.

Assembling 4 million rows took 20 s on a busy 32-core machine (3 core-minutes, nearly all of it checking that each address is a point of the curve), and verifying the result 1.6 s. Of 59 ways of saving a small sheet, 32 gave the same chain ID and 27 were refused with the cause; none gave another ID. A balance saved as `1.0E+12` is among the refused, since a spreadsheet rounds when it writes that.
