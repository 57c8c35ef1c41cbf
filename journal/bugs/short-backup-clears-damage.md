# A short copy of a log file cleared the alarm

**Found by** a tester, a model, on real processes.

**How it showed.** The operator replaced a damaged file from a backup that was made while that file was being written. Thousands of entries were gone, and `damage` was empty. By reading, a short older file had the healthy one after it blamed.

**Cause.** Such a copy looks finished, and the check never read the file that was being written.

**Fix.** The check compares each finished file's end with the first entry of the next, and names the short one. So does a start that fails. The runbook says which backup to use, and keeps the damaged file.

**Cost.** One more record is read for each file. A short file that a restore's gap followed directly passed for part of that gap, so a gap's record now says where it begins. One that `bc27dc4` wrote does not, and nothing else can tell.

**Tests.** `TestAFileFromABackupThatWasTooEarlyIsNamed`, `TestAShortFileIsNamedThoughTheNextStartsWithAGap`.
