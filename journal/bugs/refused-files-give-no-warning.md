# A server gave no warning while files that it rereads were unusable, and then could not start

**Found by** a tester, a model.

**How it showed.** A node's `api-keys.toml` was cut short, and a member's certificate was left dangling. Both passed their checks and raised no alert, and both exited at their next start.

**Cause.** The code that rereads the files logged one line, and kept the refusal to itself.

**Fix.** Nodes and members warn `files_refused` for as long as it lasts, and an alert follows.

**Cost.** None.

**Test.** `TestABadFileNeverReplacesAGoodOne`, and the cases of the warnings and the alerts.
