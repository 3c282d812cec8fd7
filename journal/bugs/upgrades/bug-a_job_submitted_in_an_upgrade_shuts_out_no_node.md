# A new client's job or stream in mid-upgrade shut out each node that was upgraded afterwards

**Found by:** a model that wrote none of the code, testing upgrades and restores.

**How it showed, and why:** Such a node stayed `catching_up`, or called its etcd's store damaged. With two of three, no stream opened. An old node drops the fields that it lacks from its copy of the catalog, here `low_latency` and
`expected_microcores`. Once upgraded, it compared that copy with etcd. The comparison had a list of fields to excuse, to which nobody had added those two.

**Fix:** It now lists the fields to compare, which are the first release's. So a new field is safe without anyone's thinking of it.

**Test:** `History.NoFieldThatAnEarlierReleaseDropsShowsDamage` fills each kind of record, and cuts it to every length since its first release.
`test_a_new_clients_streams_and_job_stop_no_upgrade` upgrades real nodes of 843e18f and c689fd7a.

**Cost:** Only a record's checksum guards the later fields.
