"""What a producer has taken isn't lost when its caller is cut short."""

import textwrap

import seamgrid as sg
from test_python_clients import memory, run_script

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
                print(sum(map(len, flips)) - producer.position.shot, flush=True)
            os._exit(0)

        rows = circuit.compile_sampler(seed=1).sample(200_000)
        worker = multiprocessing.get_context("fork").Process(target=work)
        worker.start()
        worker.join()
        cluster.delete_stream("q")
        work()
    """
    assert run_script(START + textwrap.dedent(script), nodes.file).stdout == "0\n0\n"
