# Checking the anchor's rule for old disks

## The problem

Raft assumes that a member's disk keeps what it has synced. The anchor's members may be wiped or put back from a copy, so the group adds rules of its own: new tickets, the founding of a new group, and the roll call. Their bugs need a dozen steps in one order, which random runs seldom draw. So a tester, a model that had not written the rule, restated it and searched every run within small bounds.

```sh
go test -v ./internal/lab/groupmodel                        # 2 s; prints the run that breaks each weaker rule
go test -v -timeout 30m ./internal/lab/groupmodel -large    # 10 minutes, 4 GB
```

## The model

A step is an election, a follower taking a leader's log, a commit, a stray's admission, a change of roster or of voters, a founding, or a disk that is copied, wiped or put back. A commit is apart from the acknowledgements that it counts, so a deposed leader may make one at any later time. Lost messages, cuts and reboots need no steps, since any member may stay out of any step.

Some worlds add four validators, of which one lies. They read the log, acknowledge it, and answer roll calls or hand entries back. Others stop the clocks, so that group numbers and roster versions rise only from what their makers know.

| Promise | Holds when |
|---|---|
| Nothing committed is lost, and no two conflicting entries are signed. | The disks that are not old make a majority in each founding. A minority that founds under a roster which has been replaced is allowed too, and must sign nothing. |
| No group signs against what an earlier one has called `copied`, and no two conflicting histories are `copied`. | Always, also after a stale majority has founded a group |

## Results

No promise was broken. The columns after the members give the most that one run may have of each.

| World | Members | Commands | Elections | Foundings | Rejoins | Rosters | Old disks | Validators | States |
|---|---|---|---|---|---|---|---|---|---|
| Three foundings | 3 | 1 | 1 | 3 | 0 | 0 | 0 | | 2,825,589 |
| An old disk and rejoining | 3 | 1 | 1 | 1 | 1 | 0 | 1 | | 4,991,534 |
| An old disk and foundings | 3 | 0 | 1 | 2 | 0 | 0 | 1 | | 663,343 |
| Five members | 5 | 1 | 1 | 1 | 0 | 0 | 1 wiped | | 24,424,042 |
| Five members found twice | 5 | 0 | 0 | 2 | 0 | 0 | 1 wiped | | 2,167,001 |
| Rosters and elections | 3 of 4 | 0 | 1 | 1 | 0 | 2 | 0 | | 3,664,507 |
| Rosters and foundings | 3 of 4 | 0 | 0 | 2 | 0 | 2 | 1 wiped | | 14,120,838 |
| Rosters and validators | 3 of 4 | 0 | 0 | 1 | 0 | 2 | 1 wiped | yes | 20,638,354 |
| A copy from before growth | 1 of 3 | 0 | 0 | 1 | 0 | 2 | 1 | yes | 2,301,568 |
| Growing and founding | 1 of 3 | 0 | 0 | 2 | 0 | 2 | 1 wiped | yes | 37,805,642 |
| Two stale majorities | 3 | 1 | 0 | 2 | 0 | 0 | 1 wiped | yes | 36,478,317 |
| A deposed leader's tail | 3 | 2 | 1 | 1 | 0 | 0 | 1 wiped | yes | 43,833,218 |

A founding and a change of roster each sign an entry too, so a world with no command still has something to lose.

Each of these weaker rules must fail, and does:

| Weaker rule | States until it fails |
|---|---|
| A member votes without its witness. | 13,620 |
| A member empties its log before it has the leader's. | 7,749 |
| Logs rank by length alone, or by term and length alone. | 7,358 each |
| Logs rank without regard to the roster. | 5,246,222 |
| A new group's number ignores the promises. | 6,931 |
| A new group drops the commands that it can't show to be committed. | 5,190 |
| **A new group signs those commands before its roll call.** | 1,323,972 |
| A new group holds no roll call. | 21,775 |
| A validator acknowledges to any group. | 72,367 |
| **The voters change before validators have saved the roster.** | 142,908 |

The two in bold were in the first draft of the rule. They were found by reading it, and the search confirmed them.

- **The unsure tail.** A leader is cut off with a command in its log. The others commit and publish a rival, and one of them is wiped. It founds a group with the deposed leader, which signs the command at the rival's index. Dropping the tail is no cure, since a follower learns of a commit late. So the tail is carried unsigned, and counts only if it still fits after the roll call.
- **Growing unheard.** A single anchor gains members, and is put back to a copy from before. It is a majority of the roster that it knows, and validators that have not saved the new roster answer its roll call. Two groups then sign.

## What it does not show

- It checks the rule, and shares no code with `internal/anchor/group`.
- It checks no liveness, and has no time.
- It trusts Raft's own change of voters, which is one entry here and a joint change in the code.
- A notice is not modelled apart. It rests on the same quorum as an entry that is `copied`.
- The validators' set never changes, and one that holds a lost history never answers a roll call.
- A run has at most one old disk, and no key runs on two machines.
- States are known by a 64-bit hash, so the largest search has about one chance in 20,000 of having skipped one.

## Wrong guesses

- A founder also needs a majority of any newer roster in its log's tail. Without that, the search found a loss while voters changed together with the roster. Since they change in a later entry, it finds none in 155,848 states. The rule stays, since it costs nothing and the search is small.
- The first version counted a validator's answer twice, because sorting the validators to save states moved them under the leader's tally. It showed as a false counterexample.
- The first version took entries that a validator hands back for new signatures, which gave another.

## A second look at one excuse

The group's simulation lets a founding on good disks undo an earlier one on old disks, if that had missed a roster (`missedRoster`). A model that had not written the excuse judged it sound. The earlier group was a restore, which keeps only what validators have copied, and the excuse is spent by one founding. With it taken out, 150 seeds still pass, so it hides nothing in those.
