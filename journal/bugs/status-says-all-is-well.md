# `kestrel status` said that all was well while a member of the anchor was absent

**Found by** a model that used the commands.

**How it showed.** Its first line was "All is well.", above a row that named the absent member.

**Cause.** The line went only by the node's own warnings.

**Fix.** It now says that the node is well, and what the anchor lacks. `--check` still judges only the node, or one absent member would stop every rolling restart. `group status --check` judges the anchor.

**Cost.** None.

**Test.** `TestAllIsWellOnlyIfTheAnchorsMembersAre`, which tests the new function, and so was not run without it.
