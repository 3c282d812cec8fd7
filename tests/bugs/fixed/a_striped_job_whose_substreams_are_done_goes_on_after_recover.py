"""A head's cell goes back to a backup, after all its substreams, in other cells, have ended. They start again."""

from striped_lab import *

lab = Lab(9, "replicas = 3")
ENTRY = "[[streams]]\ndistance = 3\np_bulk = 0.006\nrounds_per_shot = 10\nmax_shots = {}\n{}\n"
OTHER = ENTRY.format(10**6, 'rate = 10\nbasis = "Z"')  # It keeps the job from ending.
job = lab.submit(ENTRY.format(20_000, 'rate = 8000\nsubstreams = 2\nbasis = "X"') + OTHER)


def streams():
    """The head and its substreams."""
    return [stream for name, stream in sorted(lab.streams().items()) if name != f"job-{job}-1-1"]


def shots():
    return json.loads(lab.run("job", "show", job, "--json")[1])["points"][0]["shots"]


assert wait(lambda: lab.job(job)["started"] and shots() > 0, 60)
head, *substreams = streams()
if any(set(head["replicas"]) & set(each["replicas"]) for each in substreams):
    raise RuntimeError("the head shares a cell with a substream")
back_up(lab, head["replicas"])
assert wait(lambda: shots() == 20_000, 120)
time.sleep(5)
restore(lab, head["replicas"])
before = {each["id"] for each in substreams}


def are_replaced_and_read():
    found = streams()[1:]
    return (
        not before & {each["id"] for each in found} and sum(each["acknowledged"] for each in found) > 50_000
    )


assert wait(are_replaced_and_read, 180), streams()
