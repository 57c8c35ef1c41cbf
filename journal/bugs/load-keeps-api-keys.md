# `kestrel load` and `kestrel check` write API keys into their records

**Found by** a model that tested the real programs.

**How it showed.** A key in `--nodes` was in both files, which anyone may read.

**Cause.** They kept the URLs whole.

**Fix.** Records, inspections and violations keep a URL without its key.

**Cost.** `check` needs `--nodes` for nodes that ask for a key.

**Test.** `TestRecordsKeepNoAPIKey`.
