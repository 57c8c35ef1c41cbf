# The audit excused a renewal by any old pause

**Found by** a reviewer of changed tests, a model that had not written them.

**How it showed.** By reading. A record whose renewal was moved to a time when blocks had flowed for 35 s still passed. The audit also never rebooted a node, which is now the commonest cause of a renewal.

**Cause.** The rule took any pause since the checkpoint for the renewal's cause, and with proofs held that can be long ago. It also added up the stake that was out at different moments.

**Fix.** The pause must last into the 6 s in which requests count, and the stake must be out at one moment. The drill reboots some nodes and then all, and a run fails for coverage unless a reboot left a node recovering. Two things count that did not: a node that doesn't answer, since a run on separate machines lists no faults, and any set that signed since the checkpoint.

A first try went by each node's next answer, even one given after the renewal. An older doctored record then passed, which showed the mistake.

**Cost.** None to the product.

**Test.** "A renewal long after a pause" in `TestDoctoredKeysAndHaltsFail`, which failed first.
