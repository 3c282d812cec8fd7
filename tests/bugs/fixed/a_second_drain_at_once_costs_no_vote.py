"""The catalog outlasts three of seven as a drain begins, though another was undone just before."""

from simulator import run_disabled

run_disabled("Operations.DISABLED_KeepItThoughAnEarlierDrainHasJustBeenUndone")
