# A test blamed a slow holder for another's batch

**Found by** a model, which ran the scripted simulations on protocol 7. It was listed as a regression, and was a fault of the test.

**How it showed.** `TestAHolderOnASlowLinkStopsProposingWhatItCannotSend` said that the holder had proposed a batch of 13,000 payments.

**Cause.** Another validator had proposed it. Each node passes a proposal on with its share of the batch, and the test counted all that the holder sent. Protocol 7 only changed the draws.

**Fix.** The test counts a proposal against the node that sent it first, and runs on protocols 6 and 7. It still fails if a holder's batches do not start small, as did 15 of 16 seeds on protocol 7. With the product as it is, one of those 16 fails, since the test also counts a batch of named orphans, which has no body.
