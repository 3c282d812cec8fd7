"""A replica whose last resumption nobody heard of reports no loss, if disks were only lost one at a time."""

from simulator import run_disabled

run_disabled("UnheardResumption.DISABLED_EndsInNoReportThoughRoundsCameUnderIt", "log")
