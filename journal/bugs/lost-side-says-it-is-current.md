# After a rescue, the lost side answered as current for 4 s

**Found by** a tester, a model.

**How it showed.** Three validators of five lost the anchor, and 19 s later the other two. A payment was final on the rescued fork while they still said that they were ready and not cut off.

**Cause.** A node waited 10 s from the later of the anchor's last answer and the last commit. The anchor counts from the last poll alone.

**Fix.** [Health](../health-as-one-value.md): a node is cut off once the anchor has been silent for 10 s and it is out of touch with a quorum.

**Cost.** While the anchor is down, a node that loses its quorum sends clients away after 1.5 s, and not 10 s.

**Test.** `TestCommitsPutOffNoFearOfARescue`.
