"""With `replicas`, a job ends, with few writes to the catalog, while the generators of three voters of eight nodes are paused. CONTROL=1 pauses two."""

from urllib.request import urlopen

from operator_lab import *

from jobs import generators_of

lab = Lab(8, "replicas = 3")
if not wait(lambda: len(lab.voters()) == 5, 120):
    sys.exit("the voters didn't join")
voters = lab.voters()
job = lab.submit("seconds = 15\n[[streams]]\ndistance = 3\np_bulk = 1e-5\nrounds_per_shot = 3\n")
if not wait(lambda: lab.job(job)["started"], 120):
    sys.exit("the job didn't start")
for node in voters[-2 if CONTROL else -3 :]:
    (generator,) = generators_of(lab.running[node].pid)
    os.kill(generator, signal.SIGSTOP)


def revision():
    host, port = lab.address(voters[0]).split(":")
    with urlopen(f"http://{host}:{int(port) + 2}/v3/maintenance/status", b"{}", 30) as answer:
        return int(json.load(answer)["header"]["revision"])


began, before = time.time(), revision()
ended = wait(lambda: lab.job(job)["state"] == "done", 75, 1)
writes = revision() - before
print(f"{time.time() - began:.0f} s, and {writes} writes to the catalog")
assert ended, f"the job of 15 s is still {lab.job(job)['state']} after 75 s"
assert writes < 100, f"the catalog was written {writes} times"
