# A sweep passed `--check`, and was then refused for its models

**Found by:** a model that wrote none of the code, testing the fixes to nodes.

It had 1.1 times `model_mib`, on six nodes with `replicas = 3`. The check took one node's share, while the nodes had begun to count every cell.
That change was undone, so [the bug that it fixed](bug-a_users_models_count_in_every_cell.md) is open again. The finder's script passed once. The project has no test of it.
