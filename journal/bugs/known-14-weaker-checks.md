# Three checks that are weaker than a proof

**Found by** a reviewer, a model, from reading. None is a wrong answer within the promises.

- **Two nodes that collude decide a balance, a nonce, a refusal or the time.** No block commits to a balance that is not anchored in a way that a client could check freshly, so those stay the word of `Witnesses` nodes, which the caller may raise. `ProvenAccount` needs no witness. They no longer close or free an order, except [for an account that is missing](known-10-undone-account-never-closes.md). `TestLyingNodes` and `TestStaleNodesDoNotOutvoteAFreshOne` run one liar.
- **The book infers `final` from a certificate and a later checkpoint of the same fork.** That is false only if two blocks are committed at one height of one fork, which is the first promise broken. A proof in its place would leave open every order whose wallet was away until pruning. Across forks the book infers nothing: it walks the headers, as `TestAnIntactBookHoldsNoOrder` does.
- **An anchored proof does not cover a receipt's `fork` and `height`.** So the clients leave those out of an anchored outcome, and give them only with a certificate and its parent.

The manual said that only a proof ends a signed order, and elsewhere that one outcome has none. Its table of states now points to the table of checks.
