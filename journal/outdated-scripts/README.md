# Testers' scripts that the fixes outdated

The round began with 256 scripts by models that had tested `babb51e` and earlier releases. They are kept outside the project. Some of them stop before they reach their case, because a fix changed a default.

`former-defaults` stands in for the program, and undoes only those defaults. `adapted.patch` changes the scripts that need more. Neither changes a verdict.

| What stops the script | Adaptation |
|---|---|
| `register`, `remove` and `admit` exit 3 on a halted chain. | The stand-in exits 0. Run `restore-brings-removed-key-back` without it. |
| `wallet pay` waits for `final`. | The stand-in adds `--wait committed`. |
| A fee account has no checksum. | The stand-in adds `--as-read`. |
| A deposit's or a Go program's address has none. | The patch reads it as it is. |
| A payroll sends no row until its seal is final. | The patch holds proofs, or halts the chain, as the first row is posted. |
| A node keeps what an absent archive lacks, so no gap comes. | The patch deletes the node's note of that archive. |
| A seal costs a fee. | The patch expects a balance that is 1 less. |
| A repeated `register` posts nothing, and so forces no reset. | The patch alternates between two stakes. |
| A new key is refused while a removed member may hold the token. | The patch first tries the overheard tokens. It then expects that refusal, and replaces the token. |
| A member hangs up on one that gives no name. | The patch has the stand-in for a stolen member give its name, and demands that it overhear hellos. |

Three more have adapted copies in `internal/lab/openbug/testdata`: `names/cancel-elsewhere-stops-another-payroll`, `names/committed-row-is-changed-unasked` and `clients/final-deposit-turns-reverted`.
