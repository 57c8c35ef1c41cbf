# The version that a new chain starts on

The first build with two versions raised a question. A chain was on version 5 until a quorum switched it, so every new chain would have begun with the slower forms and a vote. A build that speaks only 6 and 7 could not have started a chain at all.

- **A field in the genesis file** is the plain answer. It must be in the chain ID, or nodes could disagree on it. Every released wallet would then refuse every new chain, though version 6 changes nothing that a wallet reads.
- **A switch by `launch` and `devnet`,** through the usual proposal and approvals, needs the validators' keys in one place, and still fails once 5 is dropped.
- **An entry of the anchor's log** won. It is a binding fact, written together with the first epoch, so an older build says that it is too old. Readers take it only at index 1. Anywhere else it would let the anchor switch a running chain without a quorum.

The simulator starts a quarter of its drawn plans on the version before, since a build must run both.
