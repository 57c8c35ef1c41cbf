# One old member refused the token for the whole group

**Found by** a tester, a model, on the real programs.

**How it showed.** A cut-off member ran on a backup from before the group grew. Commands that listed it first failed with `unauthorized`, and the status showed one member.

**Cause.** It judged tokens before its roll call had ended, and that refusal ends a call.

**Fix.** Until then it answers `not_ready`, so the caller goes on. The group's status passes over a member that waits alone.

**Cost.** A wrong token is not named as such during a roll call.

**Test.** `TestAnOldHomeThatWaitsAloneDoesNotSpeakForTheAnchor`.
