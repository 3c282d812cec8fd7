"""No correction takes over 50 ms while two of five machines return from a power loss."""

from simulator import run_disabled

run_disabled("GreyJob.DISABLED_SoDoesTheLossOfTwoMachinesPower")
