"""What a producer has taken isn't lost when its caller is cut short."""

import textwrap

import numpy as np

import seamgrid as sg
from client.test_python_clients import memory, run_script

START = """
import multiprocessing, numpy as np, os, seamgrid as sg, signal, stim, sys

circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=25, rounds=10, before_measure_flip_probability=0.3
)
cluster = sg.Cluster(sys.argv[1])
"""


def test_ctrl_c_loses_no_flips_of_measurements_that_were_taken(make_cluster) -> None:
    nodes = make_cluster(1, "--units", 1)
    nodes.run("user", "limit", "default", "--unread_mib", 1)
    script = """
        def work():
            producer, flips = cluster.open_producer("q", circuit), []

            def interrupt(*_):
                if producer.position.shot:
                    raise KeyboardInterrupt
                signal.setitimer(signal.ITIMER_REAL, 0.001)

            signal.signal(signal.SIGALRM, interrupt)
            try:
                interrupt()
                while True:
                    flips.append(producer.append_measurements(rows))
            except KeyboardInterrupt:
                flips.append(producer.flips_from(sum(map(len, flips))))
            _, true = circuit.compile_m2d_converter().convert(measurements=rows, separate_observables=True)
            print((np.vstack(flips) != np.resize(true, (producer.position.shot, 1))).sum(), flush=True)
            os._exit(0)

        rows = circuit.compile_sampler(seed=1).sample(200_000)
        worker = multiprocessing.get_context("fork").Process(target=work)
        worker.start()
        worker.join()
        cluster.delete_stream("q")
        work()
    """
    assert run_script(START + textwrap.dedent(script), nodes.file).stdout == "0\n0\n"


def test_exec_saves_what_was_taken(cluster_file) -> None:
    script = """
        producer = cluster.open_producer("exec", circuit, when_full="raise")
        producer.append_shots(circuit.compile_detector_sampler(seed=1).sample(300_000))
        os.execv("/bin/true", ["true"])
    """
    run_script(START + textwrap.dedent(script), cluster_file)
    client = sg.Cluster(cluster_file)
    assert client.open_producer("exec", client.open_consumer("exec").model).position.shot == 300_000
    client.delete_stream("exec")


def test_a_tally_may_be_an_array(cluster_file) -> None:
    client, circuit, tally = sg.Cluster(cluster_file), memory(), np.arange(3)
    client.open_producer("array", circuit).append_shots(circuit.compile_detector_sampler().sample(1))
    with client.open_consumer("array") as consumer:
        consumer.confirm(consumer.read(120), tally)
    device = sg.Device(circuit)
    device.confirm(tally)
    assert consumer.saved.state == device.state == tally.tobytes()
