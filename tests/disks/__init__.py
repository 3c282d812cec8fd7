"""Full, damaged, old and lost disks, and `recover`."""
