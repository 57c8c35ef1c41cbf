# The anchor's own outage could force a reset

**Found by** a model that read the journal, where it was noted as left out.

**How it showed.** A registration was in a block, and its deadline passed while the anchor was down. The anchor ended the epoch as it started, before it took any proof.

**Cause.** No proof can come during an outage, and none was waited for after it.

**Fix.** If a registration is due in the interrupted epoch, that epoch waits for its proof for 15 s from when the anchor signs again, or an epoch if that is less. No block that lacks it becomes final meanwhile.

**Cost.** A reset that is needed comes that much later. A registration that is over 128 blocks past the checkpoint still brings one, which is safe. A tester, a model, showed that on real processes. The proofs that lead there would lack an overdue registration, against promise 3, so the manual now names the limit.

**Still open.** That reset is needless. `TestOpenALongBacklogAfterAnOutageBringsAReset` runs it.

**Test.** `TestAnOutageOverADeadlineLeavesTimeForAProof`.
