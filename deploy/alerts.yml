# Prometheus alert rules for nodes that are scraped as the job "kestrel". Each links to its section of the runbook.
groups:
  - name: kestrel
    rules:
      - alert: KestrelDeadlineNear
        expr: (kestrel_deadline_timestamp_seconds > 0) <= kestrel_epoch_end_timestamp_seconds
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: A registration is in its last epoch and not anchored. A reset is coming.
          runbook: docs/runbook.md#a-deadline-is-near
      - alert: KestrelNotAnchoring
        expr: changes(kestrel_checkpoint_height[1m]) == 0 and kestrel_unanchored_blocks > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Nothing is becoming final, so a reset would roll back more and more.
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
      - alert: KestrelAnchorSilent
        expr: time() - (kestrel_epoch_end_timestamp_seconds > 0) > 30
        labels: {severity: critical}
        annotations:
          summary: The epoch should have ended. The anchor is down, or this node can't reach it.
          runbook: docs/runbook.md#the-anchor-is-down
      - alert: KestrelNoBlocks
        expr: changes(kestrel_head_height[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node has seen no new block.
          runbook: docs/runbook.md#no-blocks
      - alert: KestrelQuorumAtRisk
        expr: sum without (fork) (kestrel_linked_stake) / kestrel_set_stake < 0.75
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Under three-quarters of the stake is linked. Blocks stop at two-thirds.
          runbook: docs/runbook.md#no-blocks
      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelNotReady
        expr: kestrel_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node is not answering clients.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelCutOff
        expr: kestrel_cut_off == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The node hears too few validators, and is sending its clients elsewhere.
          runbook: docs/runbook.md#a-node-is-cut-off
      - alert: KestrelNotVoting
        expr: kestrel_stake > 0 and kestrel_voting == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node is in the set and does not vote.
          runbook: docs/runbook.md#a-node-is-down-or-waiting
      - alert: KestrelMissingBlocks
        expr: rate(kestrel_missed_blocks_total[5m]) / rate(kestrel_blocks_total[5m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Most blocks commit without this validator's vote.
          runbook: docs/runbook.md#a-node-is-overloaded
      - alert: KestrelRefusingClients
        expr: sum without (route, status) (rate(kestrel_api_request_seconds_count{status="429"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node is at a limit, and turns clients away.
          runbook: docs/runbook.md#a-node-is-overloaded
      - alert: KestrelSigningRecordLost
        expr: kestrel_recovering == 1
        labels: {severity: warning}
        annotations:
          summary: The node's signing record was missing or old, so it sits out for now.
          runbook: docs/runbook.md#a-disk-was-lost
      - alert: KestrelDoubleSigning
        expr: increase(kestrel_equivocations_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A validator has signed two values at one position.
          runbook: docs/runbook.md#a-validator-signed-twice
