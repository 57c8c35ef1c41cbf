# The brief's case among 150

This page answers question 18 of [the questions for clusters](questions-for-clusters.md). The runs are still to come.
