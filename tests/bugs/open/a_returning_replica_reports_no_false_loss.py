"""A replica reports no loss after its peers lost their disks one at a time, and power together."""

from log_simulator import run_disabled

run_disabled("LongAbsence.DISABLED_EndsInNoReportIfDisksWereLostOneAtATime")
