# A cut-off member passed its own stale backup

**Found by** a tester, a model, on the real programs.

**How it showed.** `group backup --anchor` exited 0 with 10 of 31 entries.

**Cause.** It compared the copy with a status, which a member with no leader gives from its own log.

**Fix.** It compares length and hash with the answer to a challenge, which only a leader that signs gives. So with `--anchor` it now fails during a roll call.

**Test.** `TestABackupOfARunningMemberRestores`.
