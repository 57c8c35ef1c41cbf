# A timely proof got no overtime if it was over 128 blocks past the checkpoint

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Half the validators could not reach the anchor for over 128 blocks. A registration was proved 10 s before its deadline, the links came back 3 s after it, and the reset had come.

**Not changed.** The anchor logs at most 128 blocks at once. To reach that registration it would first have to log, past the deadline, a block that lacks it, which the third promise forbids. The registration was not anchored in time, so the reset is right. The manual had promised the overtime without that condition, and now has it.

**Test.** None, since nothing changed.
