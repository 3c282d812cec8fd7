"""Once the limit is raised, `seal` and `close` save the rounds of the shot that didn't fit (docs/client.md: "Until then, `seal` drops what wasn't saved").

The call comes as soon as `user limit` has returned. CONTROL=1 waits 5 s first.
"""

from admin_lab import *

lab = Lab(3)
ROUNDS = 1_500_000
circuit = stim.Circuit.generated(
    "repetition_code:memory",
    distance=25,
    rounds=20,
    before_measure_flip_probability=0.001,
    before_round_data_depolarization=0.001,
)
client, lost = seamgrid.Cluster(lab.file), []
for n, ending in enumerate(["seal", "close"] * 3):
    assert lab.ask("user", "limit", f"u{n}", "--unread_mib", 1).returncode == 0
    producer = client.open_producer("long", circuit, rounds_per_shot=ROUNDS, core=0, user=f"u{n}")
    events = np.zeros(producer.model.first_detector(ROUNDS, rounds_per_shot=ROUNDS), np.uint8)
    events[::10] = 1
    try:
        producer.append(events)
        producer.flush(120)
        raise SystemExit("it fitted")
    except seamgrid.Error as error:
        assert "Have that limit raised" in str(error)
    time.sleep(2)
    assert lab.ask("user", "limit", f"u{n}", "--unread_mib", 512).returncode == 0
    time.sleep(5 if CONTROL else 0)
    try:
        getattr(producer, ending)(60)
    except seamgrid.Error as error:
        print(ending, "raised", error)
        continue
    print(ending, "returned with", producer.acknowledged, "rounds of", ROUNDS)
    lost.append(ROUNDS - producer.acknowledged)
assert not any(lost)
