# Streams waited for a replaced machine after old disks had resumed

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Three backups from before `machine replace` resumed by themselves, so the catalog was sound. `recover` took the cluster file's word only when it rebuilt the catalog for
another reason. It exited 0, and streams that needed the replaced machine never opened.

**Fix:** It also rebuilds if a stream lacks a healthy majority, one of its replicas is silent and not in the file, and a machine that only the file names answers.

**Test:** `Recovery.RebuildsASoundCatalogOnlyIfAStreamWaitsForAMachineThatWasReplaced`.

**Cost:** An old cluster file can meet the same conditions, if it names a removed machine that still runs. `recover` says which node takes whose place before it acts.

**Wrong guesses:** That such streams are in doubt, and so name the node that they wait for; and that the newcomer has no catalog. Neither condition ever held.
