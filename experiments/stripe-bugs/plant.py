"""Plants each bug in turn, builds the simulator, and prints the first story that catches it.

Run it from the root of a built checkout, and build again afterwards.
"""

import os
import re
import subprocess
from pathlib import Path

PRODUCER = Path("src/client/core/striped_producer.cc")
CONSUMER = Path("src/client/core/striped_consumer.cc")
BUGS = {
    "acknowledges past a hole": (
        PRODUCER,
        "settle(set_->striping.position(joint_end()), /*is_closed=*/false);",
        "settle(set_->striping.position(std::min(sent_until_.round,"
        " set_->striping.first_missing(0, substreams_[0].core->status().acknowledged))), false);",
    ),
    "adds a set unconditionally": (
        PRODUCER,
        "  const bool is_own = last->set_id == added_id_;",
        "  const bool is_own = last->set_id == added_id_;"
        " if (!is_own && set_ && !last->is_end && sent_until_.round_in_shot == 0)"
        " return set_ = last, add_set(sent_until_);",
    ),
    "trims before saving": (
        CONSUMER,
        "const Position& saved = status_.saved.progress.position;",
        "const Position saved = cursor_in_head(last_cursor_).progress.position;",
    ),
    "takes no substream back": (
        CONSUMER,
        "if (core.failure() == kFenced) return open(index);",
        "",
    ),
}

for name, (file, right, wrong) in BUGS.items():
    text = file.read_text()
    assert text.count(right) == 1, f"{file} has changed"
    try:
        file.write_text(text.replace(right, wrong))
        subprocess.run(["cmake", "--build", "build", "--target", "sim_test"], check=True, capture_output=True)
    finally:
        file.write_text(text)
    printed = subprocess.run(
        ["build/src/sim/sim_test", "--gtest_filter=StripedClientStories.Keep*", "--gtest_throw_on_failure"],
        env=os.environ | {"SEAMGRID_SEEDS": "500"},
        capture_output=True,
        text=True,
        check=False,
    ).stdout
    faults = re.findall(r"^seed \d+, .*", printed, re.MULTILINE)
    print(f"{name}: {faults[0] if faults else 'MISSED'}", flush=True)
