# A saved commit in place of a notice

## The problem

A block went to the anchor as a proof, came back as a notice, went to the anchor again as a quorum's acknowledgements, and came back as an entry. The notice carried no news, since the validators had committed that very block. It was there so that a roll call after a restore would find every final block. A trace among 12 put the notice's round at 0.10 to 0.15 s of about 0.6.

A first trial simply counted commits as it did notices, and changed no roll call. It was known to be unsafe, but no test could show that, since the test of restores waited for notices.

## The model came first

`internal/lab/groupmodel/commits_test.go` adds commits and a deadline to the model of latecomers. The search tries each weaker rule, and must find a broken promise for each.

| Weaker rule | What breaks | States until found |
|---|---|---|
| No roll call takes a commit back (the trial) | A reset takes a final block back, in nine steps | 14,018 |
| A commit counts while a registration is due | The same, since no roll call takes that one back | 24,279 |
| A commit is taken back while a registration is due | A block that missed the deadline becomes final | 101,849 |
| It stands when later entries show a registration to be due | The same | 120,523 |
| It is dropped then, and earlier answers still count | A reset takes a final block back | 73,421 |
| The validator needs no checkpoint within one proof | Three honest validators of four can't go on | 113,875 |
| It needs no newest start | A reset takes a final block back | 327,719 |
| A latecomer keeps its commit to itself | The same | 233,607 |

The rules hold in 201,038 states with a deadline, 2,960,390 with two blocks, and 2,367,694 with two restores. The last two need `-large`. One search of all three together did not end in a minute, and was split.

The review had reasoned the first three rows. The next two came up while writing the model. Entries and commits come back in any order, so a roll call may take a commit and only then learn that a deadline has passed. It must drop the commit, and that commit may have stood for a lower notice whose holder has already been counted. So all answer again.

## Choices

- **A commit that comes back becomes an inherited notice.** All the later rules then stay as they were. The other way was to refuse resets until the chain had proved up to the highest claim, but a liar can claim any height, so a claim needs its certificate anyway.
- **It comes with the headers from the checkpoint.** A lone certificate would be smaller. But two histories may each have a fork of one number, with the same set, and a vote does not say which. A run of certificates would be 900 kB among 150, against about 40.
- **A node tells of no more commits once a roll call has asked it.** Otherwise each hand-back is overtaken by the chain, for up to 128 blocks.
- **A node tells only of commits whose batches it has.** Provers have that rule, so that lost data ends in a renewal. Without it a restart of the anchor would make such a block final.
- **The notice is still signed, and shown after 400 ms.** So validators that lack the commit, or run an earlier release, cost time and nothing else.
- **An epoch's entry that an earlier group may have committed gives way to a commit, if it would make a registration due and [has already ended](bugs/restart-unsays-an-epoch.md).** A reset does so for a notice. Such an entry may be a deposed leader's, and the block final.
- **The signer ranks commits by fork and then by height.** By height alone, a reset that discards thousands of blocks would bar a standby from roll calls for as long.

A node whose copy of the anchor's log is damaged can't open its chain before the roll call ends. It answers with no commit, as it does with no lost entry, and counts among the faulty third.
