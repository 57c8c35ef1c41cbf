# Transactions at a rush

## The problem

Twelve validators of 4 cores and 16 GiB, with 200 million accounts, only just kept up with 100,000 payments a second, half of them transactions. A payment was final after 4 to 7 s. The clients and the validators were both short of cores, and each validator wrote 10 GB when the rush ended.

## What was changed

- **The load read each batch of transactions as JSON,** for its check. It now reads the stored form.
- **The usual transaction travels in a short form,** of about 120 bytes and not 315, and by its accounts' places.
- **Transactions are parsed 64 at a time,** so that their hashes share the lanes.
- **A large base is copied as soon as it is written.** The copy used to wait for the first snapshot of changes that is served, which the first rush brings, on every node at once.
