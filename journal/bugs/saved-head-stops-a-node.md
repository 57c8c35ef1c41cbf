# A saved head that did not fit stopped a node

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** In `scenarios/brief.toml` a node exited with "save the head state: no space left on device", and 57 of 151 were voting at the end.

**Cause.** Nodes that share a disk each saw room, and a failed write of that shortcut was fatal. `fit_disk` did not count those files.

**Fix.** A saved head or snapshot that does not fit is left out, and `fit_disk` counts two saved heads for each node.

**Cost.** `fit_disk` lets fewer blocks pile up. The scenario has not been run again.

**Test.** `TestAShortcutThatDoesNotFitStopsNothing`.
