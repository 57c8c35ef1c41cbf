# One node under two URLs was its own second witness

**Found by** a model that read the journal.

**How it showed.** In the new tests, two proxies before one node gave both libraries a false balance, and one node closed the exchange's doubts alone.

**Cause.** Clients told nodes apart by the text of their URLs.

**Fix.** Each answer has the node's name in `Kestrel-Node`, and both libraries and the exchange count names. If every URL leads to one node and nobody has asked for two witnesses, it is believed as a lone node is.

**Cost.** A list in which a second URL stood in for a second node no longer survives the loss of a third. One browser test had two refusing proxies before one node, and now has them before two.

**Test.** `TestANodeUnderTwoURLsIsOneWitness`, `TestWhichNodesAreBelieved` and `TestANodeUnderTwoURLsIsNotItsOwnSecondWitness`.

**What is left.** Nodes of the release before give no name. A dishonest node can give two. A signature would not help, since anyone can make keys for followers, so that is the case of one operator with two nodes. It is now listed as a limit of the design. Only a dishonest node gains by it, and that can leave its name out whatever its release. Counting all nameless nodes as one would stop clients of a cluster that is not yet upgraded, and going by IP address would merge honest nodes behind one gateway.

`TestOpenANodeThatGivesNoNameOrTwoIsTwoWitnesses` shows that limit.
