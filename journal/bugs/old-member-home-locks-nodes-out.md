# One member with old API keys locks every node out

**Found by** a tester, a model, on real processes.

**How it shows.** A member came back from a backup that lacked the nodes' API key. After a change of leader all the nodes moved to it, got 401, and stayed.

**Cause.** Clients took any 401 for the group's ruling, but each member checks API keys against its own file.

**Fix.** A client passes over a member that refuses its API key, and reports a lasting refusal only if all do. The header `WWW-Authenticate` tells that from the leader's refusal of a token.

**Cost.** A wrong key is tried at every member. Nothing yet warns that the members' keys differ.

**Test.** `TestAnAPIKeyIsRefusedOnlyIfEveryMemberRefusesIt`.
