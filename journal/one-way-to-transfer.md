# One way to transfer
