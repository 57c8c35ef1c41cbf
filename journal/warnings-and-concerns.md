# Warnings and concerns

## The problem

A model that worked as an operator, with real processes and a real Prometheus, found trouble that nobody was told of.

| Trouble | What was said |
|---|---|
| One validator of seven is dead | "All is well", since one more could fail |
| A validator is outbid, or removed | "All is well", since `not_voting` needs a seat |
| A validator's key has signed twice | Its peers warned. Its own node, whose operator can stop the copy, said "All is well". |
| A node starts on a full disk | "has not caught up", and every series of `kestrel_warning` vanished |
| A validator's target leaves the list | Nothing, since `up == 0` needs a target |

Two more turned up on the way. `KestrelSignerSlow` could never fire: the list of codes was made from an overview with no signer, so the metric lacked that code, and so did the test that goes through the list. And the rules about the anchor's group dropped only the labels `instance`, `pod` and `node`. With a zone on each target, one dead member was a critical `KestrelAnchorDown`.

## A dead validator

| Option | Outcome |
|---|---|
| A warning | `status --check` paces rolling restarts. Among 150 validators with their own operators one is often down, so every upgrade would hang. Rejected. |
| A warning after ten minutes | The same hang, later. It also needs a memory that a restart loses. Rejected. |
| Only other words in `status` | That is how the members were handled. `status` and the page each had their own rule, and the alerts had none. Rejected. |
| A second kind, the *concern* | Chosen. |

`httpapi.ConcernsOf` decides them for `status`, the page and the metric. `--check` ignores them, and still fails with `quorum_at_risk` once the next failure would stop blocks.

The metric has a series for each absent validator. With one count of them, a rolling restart of many nodes would be a single absence that outlasts any `for`. A scrape waits 200 ms for the anchor and then uses its last answer, so that a silent anchor can't make a node look down.

## A lost seat

Remembering that the key once had a seat would need a file, and would miss a loss while the node was down. The anchor's log has enough: a key with stake that is outside the coming set, or one that was removed while it had stake. So the warning begins at the posting, before the seat goes.

It has two limits. A thief who registers 0 with the key looks like its owner leaving. And once a summary has dropped the registrations, a key that left and was then removed looks ousted, and warns until that is acknowledged.

## Double signing

A node never sees what a copy of its key signs, so a witness now sends the two votes to the accused, at once and on each new link. Telling every validator would let one faulty key cost the square of the set in checks at each height. A witness that restarts no longer tells, but goes on warning itself.

## Labels

No list of labels to drop can be complete, and `by (job)` alone would let one chain's members hide the outage of another's. So processes serve their own identity, `own_key` and `own_chain`, and rules that span processes go by that. The labels are not called `validator` and `chain_id`, since operators use those names, and Prometheus renames a served label that clashes.

`KestrelVanished` first needs to know whether the key mattered when it was last seen. The last sample of each series is not enough: a validator that moved to a new pod and then left would be missed under its old labels. A recording rule keeps one series for each key.

Every case of the rules runs twice under promtool, the second time with six more labels, four of which differ between targets. A test fails if a rule has no case, or names a code that is not served.

## Not done

A follower that vanishes raises nothing unless it was the last target, since followers are scaled down on purpose. A target with a label named `code` still hides the warnings.
