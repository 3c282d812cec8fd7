# A whole disk that was rolled back could lose acknowledged rounds: fixed until the machine reboots

This was left of [disks that go back unnoticed](bug-old_disks_resume_unnoticed.md#a-whole-disk-that-is-rolled-back), and was listed as impossible to fix. That holds only across a reboot.

**Fix.** A witness in the machine's memory shows the rollback, and `resume = "all"` covers reboots. [The decision](../../decisions/suspect-disks.md#what-remains) lists what remains, each with its proof.

**Tests:** the script of this name, `a_rolled_back_machine_loses_no_round_if_all_must_resume`, and `Misgivings.AWholeDiskThatIsRolledBackWaitsToo`.
