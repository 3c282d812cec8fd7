"""Openings that race keep to their user's `--unread_mib`, even those of which over 128 would fit.

One stream takes nearly all the room, and tiny ones are opened at the same moment. CONTROL=1 opens them in turn.
"""

from concurrent.futures import ThreadPoolExecutor

from admin_lab import *

lab = Lab(3)
cluster = seamgrid.Cluster(lab.file)
circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=15, rounds=20000, after_clifford_depolarization=0.005
)
model = seamgrid.Model.from_stim_circuit(circuit)
big, small = model.with_window(core=15500, buffer=20), model.with_window(core=30, buffer=20)
for each in big, small:  # The nodes get to know both models.
    for n in range(6):
        cluster.open_producer(f"warm-{each is big}-{n}", each, user="warm")


def opened(user, models, threads):
    assert lab.ask("user", "limit", user, "--unread_mib", 1).returncode == 0

    def opens(n):
        try:
            return bool(cluster.open_producer(f"run-{n}", models[n], user=user))
        except seamgrid.Error as error:
            assert "limit" in str(error), error
            return False

    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(opens, range(len(models))))


models = [big] + [small] * 60
in_turn = opened("ada", models, 1)
assert in_turn[0]
passed = []
for attempt in range(8):
    at_once = opened(f"bob{attempt}", models, 1 if CONTROL else len(models))
    print(f"the big one: {at_once[0]}; small ones: {sum(at_once[1:])}, against {sum(in_turn[1:])} in turn")
    passed.append(at_once[0] and sum(at_once) > sum(in_turn) + 1)
assert not any(passed)
