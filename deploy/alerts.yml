# Prometheus alert rules for nodes that are scraped as the job "kestrel", and the anchor's members as "kestrel-anchor".
# Each links to its section of the runbook.
# kestrel_warning is the node's own judgement, the same as `kestrel status --check` gives, so these rules add only how
# long to wait and whom to wake. They hold at a scrape interval of a minute, but one of 15s warns of a reset sooner.
# Targets may have any labels but `code`. A rule about one process keeps them all. A rule about several goes by
# the labels that the processes serve themselves, since any other may differ between them.
groups:
  - name: kestrel
    interval: 10s
    rules:
      - alert: KestrelDeadlineNear
        expr: kestrel_warning{code="deadline_near"} == 1
        labels: {severity: critical}
        annotations:
          summary: A registration is late, and a reset is coming.
          runbook: docs/runbook.md#a-deadline-is-near
      - alert: KestrelNotAnchoring
        expr: kestrel_warning{code=~"not_anchoring|anchoring_behind"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Blocks are not becoming final, so a reset would roll back more and more.
          runbook: docs/runbook.md#nothing-becomes-final
      - alert: KestrelReset
        expr: delta(kestrel_fork[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node has switched to a new fork.
          runbook: docs/runbook.md#a-reset-happened
      - alert: KestrelCarryStuck
        expr: kestrel_carrying == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The new fork has not finished taking over the discarded payments.
          runbook: docs/runbook.md#a-reset-happened
      - alert: KestrelResetStuck
        expr: kestrel_warning{code="resetting"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A reset has still not ended.
          runbook: docs/runbook.md#a-reset-happened
      - alert: KestrelLeaverStillNeeded
        expr: kestrel_warning{code="still_needed"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node has left the set, but the validators may lack payments that it holds.
          runbook: docs/runbook.md#a-leaver-is-still-needed
      - alert: KestrelAnchorSilent
        expr: kestrel_warning{code="anchor_silent"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The anchor is down, or this node can't reach it.
          runbook: docs/runbook.md#the-anchor-is-down
      - alert: KestrelAnchorDown
        # The last part finds members that have left the list of targets, and tells several chains apart.
        expr: >
          max by (job) (up{job="kestrel-anchor"}) == 0 or max by (job) (kestrel_anchor_ready) == 0
          or on (job) (
            max by (job, own_chain) (last_over_time(kestrel_anchor_identity[12h]))
            unless on (own_chain) (kestrel_anchor_identity and ignoring (own_chain) kestrel_anchor_ready == 1))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No member of the anchor answers, or it has too few members or validators to sign.
          runbook: docs/runbook.md#the-anchor-is-down
      - alert: KestrelAnchorMemberDown
        expr: kestrel_anchor_members - kestrel_anchor_members_voting > 0 and kestrel_anchor_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The anchor's leader has a member that does not vote, so fewer more can fail.
          runbook: docs/runbook.md#a-member-of-the-anchor-is-down
      - alert: KestrelAnchorLeaderUnsteady
        # One change of leader moves two members' gauges.
        expr: sum by (job, own_chain) (kestrel_anchor_identity * ignoring (own_chain) group_left changes(kestrel_anchor_leader[15m])) >= 10
        labels: {severity: warning}
        annotations:
          summary: The anchor's leader keeps changing, and finality pauses each time.
          runbook: docs/runbook.md#a-member-of-the-anchor-is-down
      - alert: KestrelAnchorTokensDiffer
        expr: kestrel_anchor_tokens_differ == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The members have different operator's tokens, so a change of leader may revoke the one in use.
          runbook: docs/runbook.md#a-member-of-the-anchor-is-down
      - alert: KestrelAnchorClocksDiffer
        expr: kestrel_anchor_clocks_differ == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The members' clocks differ, so deposits, claims and changes of rules may stop if another member fails.
          runbook: docs/runbook.md#a-member-of-the-anchor-is-down
      - alert: KestrelAnchorAloneSpent
        expr: kestrel_anchor_warning{code="alone_spent"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A member still runs with --alone, which no longer counts.
          runbook: docs/runbook.md#a-member-of-the-anchor-warns
      - alert: KestrelAnchorLogUnsaved
        expr: kestrel_anchor_warning{code="log_unsaved"} == 1
        labels: {severity: critical}
        annotations:
          summary: A file of a member's log was deleted while it was open, and the member can't write it again.
          runbook: docs/runbook.md#a-member-of-the-anchor-warns
      - alert: KestrelAnchorDoorShut
        expr: kestrel_anchor_warning{code="door_shut"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Most members can open no new connection to this one.
          runbook: docs/runbook.md#a-member-of-the-anchor-warns
      - alert: KestrelAnchorDiskLow
        expr: kestrel_anchor_warning{code="disk_low"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A member's disk is nearly full. All members keep the same log, so their disks fill together.
          runbook: docs/runbook.md#a-member-of-the-anchor-warns
      - alert: KestrelAnchorDiskFilling
        # A trend needs some history.
        expr: predict_linear(kestrel_anchor_disk_free_bytes[1d], 14 * 86400) < 0 and kestrel_anchor_disk_free_bytes offset 12h
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: At its present pace, a member's disk is full within two weeks.
          runbook: docs/runbook.md#a-member-of-the-anchor-warns
      - alert: KestrelAnchorKeysUnreadable
        expr: kestrel_anchor_warning{code="keys_unreadable"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A member can't read a key in its home.
          runbook: docs/runbook.md#a-member-of-the-anchor-warns
      - alert: KestrelCertificateEnding
        expr: kestrel_anchor_warning{code="certificate_ending"} == 1 or kestrel_warning{code="certificate_ending"} == 1
        labels: {severity: critical}
        annotations:
          summary: A certificate is in the last tenth of its life, or has ended.
          runbook: docs/runbook.md#a-certificate-is-ending
      - alert: KestrelFilesRefused
        expr: kestrel_anchor_warning{code="files_refused"} == 1 or kestrel_warning{code="files_refused"} == 1
        labels: {severity: warning}
        annotations:
          summary: A server can't use its changed API keys or TLS files, and may not start again.
          runbook: docs/runbook.md#a-changed-file-is-refused
      - alert: KestrelAnchorListShort
        expr: kestrel_warning{code="anchor_list_short"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node knows too few of the anchor's members, and would lose the anchor with them.
          runbook: docs/runbook.md#a-member-of-the-anchor-is-down
      - alert: KestrelAnchorTokenRevoked
        expr: kestrel_anchor_token_revoked == 1
        labels: {severity: critical}
        annotations:
          summary: The anchor's home has a revoked token, so nobody can register or remove a key.
          runbook: docs/runbook.md#the-anchor-is-down
      - alert: KestrelRuleChangeHeldUp
        expr: time() - (kestrel_anchor_rules_next_timestamp_seconds > 0) > 300
        labels: {severity: warning}
        annotations:
          summary: An enacted change of rules has not begun at its date. `kestrel rules show` says why.
          runbook: docs/runbook.md#a-change-of-rules-is-held-up
      - alert: KestrelAnchorFault
        expr: kestrel_warning{code="anchor_fault"} == 1
        labels: {severity: critical}
        annotations:
          summary: The anchor shows another history than the one that the node holds.
          runbook: docs/runbook.md#the-anchor-is-down
      - alert: KestrelAnchorUnreachable
        expr: kestrel_warning{code="anchor_unreachable"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node can't reach the anchor, so it sends no proofs and could not restart.
          runbook: docs/runbook.md#the-anchor-is-down
      - alert: KestrelFinalBehind
        expr: kestrel_warning{code="final_behind"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Anchored blocks are not final at this node.
          runbook: docs/runbook.md#a-node-is-behind-the-anchor
      - alert: KestrelNoBlocks
        expr: kestrel_warning{code="no_blocks"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node has seen no new block.
          runbook: docs/runbook.md#no-blocks
      - alert: KestrelQuorumAtRisk
        expr: max without (code) (kestrel_warning{code=~"quorum_at_risk|no_quorum"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: So little stake is voting that blocks have stopped, or may at the next failure.
          runbook: docs/runbook.md#no-blocks
      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - record: own_key:kestrel_needed:max
        expr: max by (own_key) (kestrel_needed)
      - alert: KestrelVanished
        # The key was needed when it was last seen, no process has it now, and KestrelDown has no target to tell of.
        expr: >
          last_over_time(kestrel_identity[12h])
          and on (own_key) last_over_time(own_key:kestrel_needed:max[12h]) == 1
          unless on (own_key) kestrel_identity
          unless on (own_key) (last_over_time(kestrel_identity[12h]) and ignoring (own_key) up == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A validator's node is no longer among the targets, as when its pod can't be scheduled.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelNotScraped
        expr: absent(up{job=~"kestrel|kestrel-anchor"})
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: Neither of the jobs kestrel and kestrel-anchor has a target, so no other alert can fire.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelValidatorAbsent
        expr: max by (job, about) (kestrel_concern{code=~"validator_absent|validator_suspended"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.about }} does not vote, so fewer more can fail.
          runbook: docs/runbook.md#trouble-elsewhere
      - alert: KestrelAnchorAtRisk
        # This is for those who scrape only nodes. The members' own alerts come sooner, and say more.
        expr: max by (job, code, about) (kestrel_concern{code=~"anchor_unheard|no_leader|member_absent|member_warns"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The anchor is in trouble, which `kestrel status` describes.
          runbook: docs/runbook.md#trouble-elsewhere
      - alert: KestrelSeatLost
        expr: kestrel_warning{code=~"unseated|removed"} == 1
        labels: {severity: critical}
        annotations:
          summary: The node's key has no seat in the coming set, and did not leave by itself.
          runbook: docs/runbook.md#a-seat-is-lost
      - alert: KestrelSuspended
        expr: kestrel_warning{code="suspended"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node's key is suspended, and has not come back by itself.
          runbook: docs/runbook.md#a-validator-is-suspended
      - alert: KestrelClosing
        expr: kestrel_warning{code=~"closing_near|closed"} == 1
        labels: {severity: critical}
        annotations:
          summary: Money has stood still, and the anchor will close the chain for good, or has.
          runbook: docs/runbook.md#the-chain-is-closing
      - alert: KestrelRestarting
        # A node may run for many minutes before it meets the damage that stops it.
        expr: >
          changes(process_start_time_seconds{job=~"kestrel|kestrel-anchor"}[15m]) >= 3
          or changes(process_start_time_seconds{job=~"kestrel|kestrel-anchor"}[12h]) >= 5 and changes(process_start_time_seconds[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: The process keeps stopping and starting. The last line before each start has the cause.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelTooOld
        expr: kestrel_too_old == 1
        labels: {severity: critical}
        annotations:
          summary: A node or a member of the anchor has stopped, because its build is too old for the chain.
          runbook: docs/runbook.md#a-build-is-too-old
      - alert: KestrelOtherRelease
        expr: kestrel_warning{code="other_release"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some peers run a release that can't link to this node's.
          runbook: docs/runbook.md#no-blocks
      - alert: KestrelAnchorKeyRetired
        expr: kestrel_warning{code="key_retired"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The anchor's key has been replaced, and this node reaches no member with the new one.
          runbook: docs/runbook.md#no-blocks
      - alert: KestrelAnchorLogDamaged
        expr: kestrel_anchor_log_damaged == 1
        labels: {severity: critical}
        annotations:
          summary: An old file of the anchor's log, which is the only full copy, is missing or damaged.
          runbook: docs/runbook.md#a-disk-was-lost
      - alert: KestrelNotReady
        expr: kestrel_ready == 0 or ignoring (code) kestrel_warning{code="waiting"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node is not answering clients, or is not free to sign.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelCutOff
        expr: kestrel_warning{code="cut_off"} == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The node hears too few validators, and is sending its clients elsewhere.
          runbook: docs/runbook.md#a-node-is-cut-off
      - alert: KestrelNotVoting
        expr: kestrel_warning{code="not_voting"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node is in the set and does not vote.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelDiskLow
        expr: kestrel_warning{code=~"disk_low|ledger_damaged"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node deletes history, takes no payments, can't start, or leaves damage unmended, for lack of room.
          runbook: docs/runbook.md#a-disk-is-filling
      - alert: KestrelMemoryLow
        expr: kestrel_warning{code="memory_low"} == 1
        labels: {severity: warning}
        annotations:
          summary: The ledger is outgrowing the node's memory.
          runbook: docs/runbook.md#the-ledger-is-outgrowing-the-memory
      - alert: KestrelArchiveStopped
        expr: kestrel_warning{code="archive_stopped"} == 1
        labels: {severity: critical}
        annotations:
          summary: The archive has no room to grow.
          runbook: docs/runbook.md#the-archive-has-stopped-or-has-a-gap
      - alert: KestrelArchiveIncomplete
        expr: kestrel_warning{code=~"archive_incomplete|archive_behind|archive_awaited"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The archive lacks blocks.
          runbook: docs/runbook.md#the-archive-has-stopped-or-has-a-gap
      - alert: KestrelReadsFailing
        expr: kestrel_warning{code=~"reads_failing|index_damaged|archive_damaged"} == 1
        labels: {severity: critical}
        annotations:
          summary: The node can't read its own data.
          runbook: docs/runbook.md#reads-fail
      - alert: KestrelMissingBlocks
        expr: rate(kestrel_missed_blocks_total[5m]) / rate(kestrel_blocks_total[5m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Most blocks commit without this validator's vote.
          runbook: docs/runbook.md#a-node-is-overloaded
      - alert: KestrelRefusingClients
        expr: >
          sum without (route, status) (rate(kestrel_api_request_seconds_count{status="429"}[5m])) > 1
          or sum without (limit) (rate(kestrel_api_refusals_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node is at a limit, and turns clients away.
          runbook: docs/runbook.md#a-node-is-overloaded
      - alert: KestrelPaymentsSlow
        expr: kestrel_warning{code="payments_slow"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Blocks commit, but take fewer payments than are sent.
          runbook: docs/runbook.md#a-node-is-overloaded
      - alert: KestrelNewAccountsWait
        expr: kestrel_warning{code="new_accounts_wait"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Payments to new accounts are being rationed.
          runbook: docs/runbook.md#a-node-is-overloaded
      - alert: KestrelSigningRecordLost
        # Every new key is recovering until the chain starts.
        expr: kestrel_recovering == 1 unless kestrel_checkpoint_height == 0
        labels: {severity: warning}
        annotations:
          summary: The node's signing record was missing or old, so it sits out for now.
          runbook: docs/runbook.md#a-disk-was-lost
      - alert: KestrelSignerDown
        expr: kestrel_warning{code="signer_down"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node can't use its signer, so it does not vote.
          runbook: docs/runbook.md#a-signer-is-down-or-slow
      - alert: KestrelSignerSlow
        expr: kestrel_warning{code="signer_slow"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The signer is slow, which makes the validator's votes late.
          runbook: docs/runbook.md#a-signer-is-down-or-slow
      - alert: KestrelSignerFault
        expr: kestrel_warning{code="signer_fault"} == 1
        labels: {severity: critical}
        annotations:
          summary: The signing record is another chain's or key's, or is ahead of the chain.
          runbook: docs/runbook.md#a-disk-was-lost
      - alert: KestrelClocksDiffer
        expr: kestrel_warning{code="clocks_differ"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This machine's clock and the anchor's are seconds apart.
          runbook: docs/runbook.md#clocks-differ
      - alert: KestrelSentryDown
        expr: kestrel_warning{code="sentry_down"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This hidden node has no link to one of its sentries.
          runbook: docs/runbook.md#a-sentry-is-down
      - alert: KestrelKeyInUse
        expr: kestrel_warning{code="key_in_use"} == 1
        labels: {severity: critical}
        annotations:
          summary: Another process is running with this node's key.
          runbook: docs/runbook.md#a-key-runs-twice
      - alert: KestrelDoubleSigning
        expr: kestrel_warning{code="double_signing"} == 1
        labels: {severity: critical}
        annotations:
          summary: A validator has signed two values at one position.
          runbook: docs/runbook.md#a-validator-signed-twice
