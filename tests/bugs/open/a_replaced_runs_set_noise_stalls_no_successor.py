"""A run that is paused in `set_noise`, and is replaced meanwhile, doesn't stall its successor. CONTROL=1 keeps it paused."""

from operator_lab import *

lab = Lab(1)
START = f"""
import itertools, sys, seamgrid, stim
def check(chance, earlier):
    return stim.Circuit(f"X_ERROR(0.01) 0 1 \\n MPP({{chance}}) Z0*Z1 \\n DETECTOR rec[-1] {{earlier}}")
last = stim.Circuit("M(0.01) 0 1 \\n DETECTOR rec[-1] rec[-2] rec[-3] \\n OBSERVABLE_INCLUDE(0) rec[-1]")
blocks = dict(start=check(0.01, ""), idle=check(0.01, "rec[-2]") * 4, end=last)
program = seamgrid.Program(blocks, after=dict(start=["idle"], idle=["idle", "end"]))
noises = [program.with_noise(dict(idle=check(chance, "rec[-2]") * 4)) for chance in (0.02, 0.03)]
cluster = seamgrid.Cluster({str(lab.file)!r})
"""
FIRST = """
for name in sys.stdin:
    run = cluster.open_program(name.strip(), noises[0])
    print(flush=True)
    try:
        for noise in itertools.cycle([program, noises[1], program, noises[0]]):
            run.set_noise(noise)
    except seamgrid.Error:
        print(flush=True)
"""
exec(START)
first = subprocess.Popen(
    [sys.executable, "-c", START + FIRST], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
)
lab.commands.append(first)
end = time.time() + 60
for attempt in range(200):
    print(f"q{attempt}", file=first.stdin)
    first.stdout.readline()
    time.sleep(random.random() / 20)
    first.send_signal(signal.SIGSTOP)
    os.waitpid(first.pid, os.WUNTRACED)
    run = cluster.open_program(f"q{attempt}", random.choice(noises), when_full="raise")
    for step in ["work", "wake"] if CONTROL else ["wake", "work"]:
        if step == "wake":
            first.send_signal(signal.SIGCONT)
            first.stdout.readline()
            continue
        try:
            for block in ("start", "idle", "end"):
                run.append(block, [0] * blocks[block].num_measurements)
            run.flush(20)
        except (TimeoutError, seamgrid.BacklogFull) as error:
            raise AssertionError(f"try {attempt}: the successor can save no round: {error}") from None
    cluster.delete_stream(f"q{attempt}")
    if time.time() > end:
        break
