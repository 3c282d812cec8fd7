"""With `replicas`, the catalog serves while three of seven machines are down, all of them voters. CONTROL=1 has two."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_TheCatalogOutlastsThreeOfSevenMachinesWithReplicas")
