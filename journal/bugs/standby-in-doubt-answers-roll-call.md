# A standby that took over in doubt answered roll calls

**Found by** a second reader of the standby, a model that had not written it, and shown in the simulator.

**How it showed.** The active node and its signer lost power together, and only the signer came back. The standby took over while it lagged 4 s behind the anchor. When the anchor's members then restarted, their roll call ended on that standby's answer, though it lacked what its key had acknowledged. After a restore that could have lost a final block.

**Cause.** The signer passed the key's acknowledgements on only with a record that it vouched for. Any other takeover was marked as recovering, which stops votes but not answers to a roll call.

**Fix.** Every takeover from another node inherits. Where the signer is in doubt, it assumes the worst, as it does after its own restart.

**Cost.** Such a standby counts in no roll call until a later block is final, or until the other node has answered too.

**Test.** `TestAStandbyAnswersARollCallOnlyIfItHoldsAllThatItsKeyAcknowledged/in_doubt`.
